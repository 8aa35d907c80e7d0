# A writer that read a fast sensor could not commit

- **Found by:** the model tester for the docs.
- **How it showed:** With four threads publishing one sensor, 11 of 300 calls that read it and wrote at another site aborted with
  `conflict`.
- **Cause:** Each sample between the read and the commit timestamp fails the validation.
- **Fix:** It runs again under [timestamp locks](../timestamp-locks.md), and commits at that snapshot.
- **Failed attempt:** In f989cbd, the locks of a writer that was as critical as every rule delayed the sensor's samples by up to 50 ms. The model
  tester for that fix showed that it lost 13 to 20% of trips with a deadline of 50 ms, and reordered two publishers' samples, without a fault.
  A lost trip is worse than an abort, so it was undone.
- **Rejected:**
  - Validating by freshness: it is not serializable.
  - Running the program again at the commit timestamp, and committing if its writes are equal: the logged outcome would name the older sample, and a copied value would still differ.
  - Giving samples future timestamps: an acknowledged sample would be invisible, also to the check that it fires.
- **Tests:** script `rules_fast_sensor_starves_writer`, and `engine.TimestampLockTest`. `rules_held_sample_loses_trip` and `rules_held_sample_is_overtaken` show what
  a fix must not do.
- **Cost:** A writer that reads fast sensors only at home takes one more round trip.
