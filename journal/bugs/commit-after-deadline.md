# Home chose commit after the deadline, and after a reading had expired

- **Found by:** a model that read the manual for documented limits. The expired reading was found while reproducing that.
- **How it showed:** Home used a witness's acceptance up to 10 ms after the deadline, and `decided_at` showed the witness's earlier time.
  That path excluded attempts with readings. But a later leader, which found the acceptance in its failover buffer, had no time check at all.
  In a test it committed a write over 5 ms after its reading had expired, although it could have aborted.
- **Cause:** Each path to home's acceptance had its own condition.
- **Fix:** One rule in `Decider::handle_report`: no leader accepts ballot 0 after the attempt's deadline, which includes the readings' expiry.
  `decided_at` is the time of that acceptance.
- **What no protocol can remove:** Two witnesses without home cannot tell whether home has committed, so they must complete a commit that one of
  them accepted in time, however late that is. Home also completes one that the second witness has accepted in such a recovery, because its own ballot would select it.
- **Tests:** `RecoveryTest.NewHomeLeaderDoesNotCommitAfterAReadingHasExpired`, `SlightlyLateHomeAbortsInTimeIfTheRecoveryStalls` and
  `DeciderTest.NewLeaderCommitsOnlyTheSlotsWhoseDeadlinesHaveNotPassed`. The second replaces a test that asserted the late commit.
- **Cost:** Such transactions abort. A new leader after the deadline needs the witnesses' result or a revocation, which made one answer late with 4 ms
  syncs. Witnesses now repeat their results to it.
