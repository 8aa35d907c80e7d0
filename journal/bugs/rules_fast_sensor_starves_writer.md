# A writer that read a fast sensor could never commit

- **Found by:** the model tester for the docs.
- **How it showed:** With four threads publishing one sensor, 11 of 300 calls that read it and wrote at another site aborted with
  `conflict`.
- **Cause:** Each sample between the read and the commit timestamp fails the validation.
- **Fix:** From its third attempt, the writer's locks make the site answer that sensor's samples as early, so the publisher sends them again.
  A blocking feed then delays its other sensors too, so only a writer that is as critical as every rule may do that, and for a bounded time ([limits](../../docs/transactions.md#fast-sensors)).
- **Still open:** Any other writer. A sample that is acknowledged and visible must precede a commit with a later timestamp, so one of the two has to wait or abort, and a trip must not wait for minor work.
- **Rejected:**
  - Validating by freshness: it is not serializable.
  - Running the program again at the commit timestamp, and committing if its writes are equal: the logged outcome would name the older sample, and a copied value would still differ.
  - Giving samples future timestamps: an acknowledged sample would be invisible, also to the check that it fires.
  - Committing at the snapshot: participants keep no read timestamps. They would need locks that also block snapshot reads, which changes the commit protocol.
- **Tests:** `engine.FastSensorTest`; script `rules_fast_sensor_starves_writer`. `rules_fast_sensor_starves_minor_writer` is expected to fail.
- **Cost:** Samples of that sensor are up to 50 ms late, and are resent meanwhile.
