# A site of the previous release ran without a catalog in a cluster of version 8

- **Found by:** the model tester for the operator's tools, before version 8 was released.
- **How it showed:** A site with the program of 58365e87 was added to a new cluster. It led and committed other sites' writes, but rejected every reading and ran no rule. The status was healthy.
- **Cause:** The catalog now travels in a message of version 8, which that program drops. Only a shard's own replicas were checked against its version.
- **Fix:** A shard drops the messages of a node that lacks its active version, so that site is unreachable and no witness, and the status names the node.
- **Rejected:** Stopping the old node with a `VersionNotice`: the released program accepts one only from its own shard.
- **Tests:** script `operator_old_site_runs_without_catalog`, `engine.UpgradeTest.SiteThatLacksTheActiveVersionIsUnreachableAndNamed`, and a case of `make test-upgrade`.
- **Cost:** One lookup of the session for each message between sites.
