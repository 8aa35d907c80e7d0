# A trip whose update matched no row starved on fast sensors

- **Found by:** the model tester for histories.
- **How it showed:** 5 of 5 trips aborted after 32 attempts, and the contingency ran.
- **Cause:** The locking read raised the timestamp, so the samples were validated. Only a run that writes takes timestamp locks.
- **Fix:** After a sensor fails an attempt without writes, the next one reads one snapshot without locks.
- **Tests:** `engine.LockLifetimeTest.LockingReadWithoutAWriteCommitsUnderFastSensors`; script `history_unmatched_update_starves_on_sensors`.
- **Cost:** Such a trip takes two attempts.
