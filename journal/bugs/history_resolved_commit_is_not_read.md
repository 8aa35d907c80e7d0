# A client did not read a commit that it had looked up

- **Found by:** the model tester for transaction histories.
- **How it showed:** After `outcome_unknown` and a `committed` from `get_outcome`, another shard returned the old value.
- **Cause:** The client observed only the timestamps of answers.
- **Fix:** It observes that of every commit that it looks up.
- **Tests:** `ShardedSiteTest.ClientReadsACommitThatItHasLookedUp`. `tests/repro/history_resolved_commit_is_not_read.py`.
- **Cost:** None.
