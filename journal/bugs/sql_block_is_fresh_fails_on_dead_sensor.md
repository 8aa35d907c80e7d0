# In a block, `is_fresh` failed on a dead sensor after any earlier reading

- **Found by:** the tester who verified the SQL fixes. It was a regression of the fix for `sql_block_is_fresh_skips_live_sensor`.
- **How it showed:** A block read one reading table, and 2 s later another with `is_fresh`. A sensor that had expired
  1.5 s before that statement gave `stale_reading`.
- **Cause:** Once a block had cached a reading, all later rows counted as requested at that time.
- **Fix:** Each cached read of readings keeps its statement's start time. Only a statement that reuses it gets its age.
- **Tests:** `engine.SkippedDataTest.IsFreshInABlockSkipsADeadSensorAfterOtherReadings`; script
  `sql_block_is_fresh_fails_on_dead_sensor`.
- **Cost:** A statement has one age. If it reuses cached readings and fetches others, it can still fail where it could have skipped.
