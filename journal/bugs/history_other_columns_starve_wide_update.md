# Updates of another column starved a range update

- **Found by:** the model tester for histories.
- **How it showed:** 5 of 5 sheds aborted after 32 attempts.
- **Cause:** Only a vote compared the columns of a lock. Two locks conflicted on any columns, and the read of a single key used all.
- **Fix:** Two locks conflict only if they share a column outside the primary key; a vote still meets the locks on the columns that it writes. An `UPDATE` of
  one key reads and locks its used columns, unless the attempt has read the whole row already.
- **Tests:** `engine.OtherColumnTest.LockOfAnotherColumnRestartsNoRangeUpdate`; script `history_other_columns_starve_wide_update`.
- **Cost:** A later statement that read the row of such an update sent another request, until `history_second_use_of_updated_row_misses_deadline` was fixed.
