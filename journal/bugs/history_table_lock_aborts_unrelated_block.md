# A table's timestamp lock aborted blocks on unrelated rows

- **Found by:** the model tester that followed the other testers' leads.
- **How it showed:** 20 of 20 blocks aborted. A more critical block made the trips miss their deadlines instead.
- **Cause:** The table's lock preempted or awaited every lock in it.
- **Fix:** That of [history_table_lock_blocks_unrelated_trip](history_table_lock_blocks_unrelated_trip.md).
- **Tests:** `engine.LockLifetimeTest.TableLockOmitsTheRowsOfBlocks`; script `history_table_lock_aborts_unrelated_block`.
- **Cost:** That of [history_table_lock_blocks_unrelated_trip](history_table_lock_blocks_unrelated_trip.md).
