# A range `UPDATE` or `DELETE` hid the overflow of an earlier addition

- **Found by:** the model tester for the fixes of SQL.
- **How it showed:** A call added 2,147,483,647 to a positive integer, overwrote it by a key range, and committed. PostgreSQL and a transaction block abort.
- **Cause:** The range read only the columns that it uses, so the intent was applied to a NULL cell and then replaced.
- **Fix:** The range also reads and locks the columns whose intents within its keys it may overwrite.
- **Tests:** `UsedColumnsTest.RangeWriteChecksTheIntentThatItOverwrites`, and `tests/repro/sql_range_update_hides_overflow.py`.
- **Cost:** One pass over the transaction's writes for each range write. Only a range that overwrites such an intent reads more columns.
