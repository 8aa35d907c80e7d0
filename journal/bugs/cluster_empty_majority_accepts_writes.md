# Two empty sites overruled the survivor

- **Found by:** the model tester for combinations of operations.
- **How it showed:** They accepted a schema script as a new cluster, returned no rows, and acknowledged an insert that their recovery would
  lose.
- **Cause:** A majority of empty sites took the survivor for the remains of an erased cluster.
- **Fix:** A shard without definitions overrules nobody, unless its nodes run with `--new-cluster`. It also waits up to 1.5 s for each
  neighbor's first message, so a script cannot precede the objection.
- **Failed attempts:** Half of the sites that reach no survivor still start a new cluster. They see exactly what a new cluster sees whose
  other sites have not started. Only requiring all sites would exclude that, and no cluster could then start with a site missing.
- **Tests:** `EmptyShardTest.MajorityOfEmptySitesDoesNotOverruleASurvivor`,
  `SiteRecoveryTest.NewClusterBesideASurvivorNeedsTheOperatorsOption`, and `tests/repro/cluster_empty_majority_accepts_writes.py`.
- **Cost:** The option, and up to 1.5 s at the first start beside a stopped neighbor.
