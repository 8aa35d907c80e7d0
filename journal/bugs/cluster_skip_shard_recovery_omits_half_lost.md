# The report omitted commits between a lost shard and its sibling

- **Found by:** the model tester for the cluster.
- **How it showed:** Ten transfers kept one half, and the report said "0 half lost".
- **Cause:** The siblings count as lost, so nothing read their ledgers.
- **Fix:** `backup --skip-shard` saves them. With format 3, the report says that the list is incomplete.
- **Tests:** `engine.SkippedShardTest.CommitBetweenSiblingsIsHalfLost`; script `cluster_skip_shard_recovery_omits_half_lost`.
- **Cost:** None.
