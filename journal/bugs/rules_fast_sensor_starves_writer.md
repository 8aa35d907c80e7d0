# Open: a writer that reads a fast sensor may never commit

- **Found by:** the model tester for the docs.
- **How it showed:** With four threads publishing one sensor, 11 of 300 calls that read it and wrote at another site aborted with
  `conflict`.
- **Cause:** Each sample between the read and the commit timestamp fails the validation.
- **Fix:** None. A check that triggers the write is not affected.
- **Failed attempts:** None was built. Validating by freshness is not serializable. Holding samples back until a repeated attempt has
  validated is, but it also holds the acknowledgement of their batch, and so the next batch of a blocking feed, for a round trip between
  sites: a trip of another sensor would be late. Holding only samples that match no rule would not help the usual case, a line that is
  overloaded. What is left to try: return the newer sample in the validation, run the program again, and commit if its writes are equal.
- **Tests:** script `rules_fast_sensor_starves_writer`, expected to fail.
- **Cost:** None.
