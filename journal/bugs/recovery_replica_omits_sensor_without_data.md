# A recovery from a replica dropped a sensor that never had data

- **Found by:** the tester of recovery and restore.
- **How it showed:** A sum omitted the sensor.
- **Cause:** The shard rejected a NaN in an integer column as malformed.
- **Fix:** It accepts that marker in any column outside the key and the time.
- **Tests:** `engine.All/ContinuationTest.SensorWithoutDataActsOnceAndFailsQueries/*`; script `recovery_replica_omits_sensor_without_data`.
- **Cost:** None.
