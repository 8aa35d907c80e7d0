# A recovery from a replica dropped the episodes of delayed rules

- **Found by:** the tester of recovery and restore.
- **How it showed:** A rule with a `delay` shed load again.
- **Cause:** The replica source kept only episodes that were marked as written, and a rule's own step marks none.
- **Fix:** It compiles the replica's rules, and applies the backup's `needs_saving`.
- **Tests:** `engine.All/ContinuationTest.DelayedRuleActsOnce/*`; script `recovery_replica_repeats_delayed_rule`.
- **Cost:** The command compiles each replica's catalog once.
