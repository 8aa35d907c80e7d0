# A former leader's timestamp lock blocked readers

- **Found by:** the model tester that followed the other testers' leads.
- **How it showed:** After a handover, plain queries of a breaker missed their deadlines for 30 s.
- **Cause:** That of [history_failover_grants_orphan_lock](history_failover_grants_orphan_lock.md).
- **Fix:** That of [history_failover_grants_orphan_lock](history_failover_grants_orphan_lock.md).
- **Tests:** `engine.FormerLeaderTest.WaitingRequestGetsNoLock`; script `history_orphan_timestamp_lock_blocks_readers`.
- **Cost:** That of [history_failover_grants_orphan_lock](history_failover_grants_orphan_lock.md).
