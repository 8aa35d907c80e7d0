# A recovery from a replica loaded a failed sensor as one with data

- **Found by:** the tester of recovery and restore.
- **How it showed:** The sensor's expiry rule acted again at its next NaN.
- **Cause:** The source sent the last valid sample in place of the one without data.
- **Fix:** Both sources send the stored form of a sample.
- **Tests:** `engine.All/ContinuationTest.SensorWithoutDataActsOnceAndFailsQueries/*`; script `recovery_replica_repeats_missing_data_action`.
- **Cost:** None.
