# A client whose home was on empty disks rejected other sites' readings

- **Found by:** the model tester for combinations of operations.
- **How it showed:** Every row failed because its table "does not exist", until the recovery had ended.
- **Cause:** The empty site reported the loss of its history, so the client dropped its tables and believed the empty catalog.
- **Fix:** A shard reports that loss only when it serves, or may be a new cluster's. Until then, a client of its predecessor finds no
  leader. The shard sends no catalog either.
- **Tests:** `EmptyShardTest.IsUnavailableAndHarmlessInEveryPhaseOfItsRecovery`, and
  `tests/repro/cluster_empty_home_rejects_healthy_readings.py`.
- **Cost:** None.
