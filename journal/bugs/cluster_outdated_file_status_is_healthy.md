# Status was healthy with an outdated cluster file

- **Found by:** The model tester for clusters.
- **How it showed:** A copy of the file lacked an added site, whose follower was dead. `firmdb status` exited with 0.
- **Cause:** `diagnose_cluster` never compared the nodes' layout digests with its own file's.
- **Fix:** A differing digest is a problem, in the dashboard too. `upgrade finalize` shares the comparison.
- **Tests:** `launcher.ClusterHealthTest.OutdatedClusterFileDegradesTheCluster`, and the script.
- **Cost:** Status is degraded until every node has reloaded an edited file.
