# `is_fresh` omitted fresh readings

- **Found by:** the model tester for rules.
- **How it showed:** After a 2 s pause of another site, a check counted 0 for a sensor that was fresh at every instant, and
  its trip committed. Without a fault, a count of 9,000 fresh readings took 2 s and returned 0.
- **Cause:** The rows of an old snapshot were judged by the present time, although newer samples had replaced them. And
  whenever a used reading came near its expiry during a run, the program ran again on the same rows with the same margin,
  until all had expired.
- **Fix:** A reading that expires during the attempt restarts it on a new snapshot, the first time free of the restart
  budget. From then on such a reading is skipped, but in no attempt one that had over half of `valid_for` left when it was
  requested. A repeated run doubles a margin for its own duration, and an attempt has at most 16 of them.
- **Rejected:** Only a growing margin: after a pause it exceeds `valid_for`, and skips everything again. Restarting for every
  expiry, or validating the skipped rows: among thousands of sensors, one always changes.
- **Also found:** If a commit needed longer than `valid_for`, even a new sample was skipped, and the count of 0 committed.
  That is now `stale_reading`.
- **Failed attempt:** In a block, the age of the rows restarted with each statement, although they stay cached. It now counts from the
  statement that fetched them (scripts `sql_block_is_fresh_skips_live_sensor`, `sql_block_is_fresh_fails_on_dead_sensor`).
- **Tests:** `engine.SkippedDataTest.IsFresh*`; scripts `rules_is_fresh_skips_live_sensor`, `rules_is_fresh_scan_loops`.
- **Cost:** One more round of reads if a reading expires while the query waits for rows. A sensor that reports less than
  twice in each `valid_for` can still be skipped in the second attempt or in a transaction block.
