# A table's timestamp lock waited for an unrelated row in doubt

- **Found by:** the model tester for histories.
- **How it showed:** 10 to 21 of 100 trips of an isolated site missed their deadlines.
- **Cause:** After a run had chosen other rows, the next one locked the whole table, and waited for all its intents.
- **Fix:** The table's lock omits the rows with a lock or an undecided intent, and so neither waits nor preempts. Home takes the grant as a hint. If the run
  writes an omitted row, its vote proposes normally, and the next attempt requests that row.
- **Rejected:** Leaving the omitted rows in the lock's keys would let a prepare commit below an undecided intent.
- **Tests:** `engine.LockLifetimeTest.TableLockOmitsARowInDoubt`; script `history_table_lock_blocks_unrelated_trip`.
- **Cost:** A run that chooses an omitted row usually needs another attempt.
