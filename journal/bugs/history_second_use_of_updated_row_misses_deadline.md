# A second use of an updated row cost another round trip

- **Found by:** the model tester for locks and speculation. It was a regression of the fix of `history_other_columns_starve_wide_update`.
- **How it showed:** 5 of 5 trips missed a deadline that 58365e87 meets.
- **Cause:** An `UPDATE` of one key read and locked only its own columns, so any later statement requested the whole row.
- **Fix:** It does so only if the compiled code shows that the transaction runs it once, and no other statement on that table. Otherwise it reads the whole row, as in 58365e87.
  The search follows calls, inline children and the actions of all rules of the written tables.
- **Tests:** `engine.SecondUseTest.RowOfAKeyUpdateIsReadOnce` (six shapes); script `history_second_use_of_updated_row_misses_deadline`.
- **Cost:** Such a transaction conflicts with range updates of other columns again. Each run of a key update that must read searches the code once; that was not timed.
