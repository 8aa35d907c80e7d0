# A backup turned a sample without data into a valid one

- **Found by:** the tester of recovery and restore.
- **How it showed:** A `last_known` sum omitted a meter, and an edge rule missed its edge.
- **Cause:** The backup's scan dropped the sensor's last data, and replaced a NaN in an integer column by NULL.
- **Fix:** The backup saves the stored form of each sample, and the shard stores that again.
- **Tests:** `engine.All/ContinuationTest.SensorWithoutDataActsOnceAndFailsQueries/*`; script `restore_missing_sample_becomes_data`.
- **Cost:** A sample without data takes twice the space in the file. Its last data is dated at least `valid_for` before the load.
