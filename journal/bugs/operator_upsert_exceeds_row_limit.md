# An upsert from before ADD COLUMN committed a row above the size limit

- **Found by:** the model tester that checked the storage and backup fixes.
- **How it showed:** A row of 80 KB committed, and the restore of each later backup failed with `limit_exceeded`.
- **Cause:** To let a restore load large rows, the vote skipped the size check for every whole row. But a put keeps the
  stored values of columns that its writer does not know.
- **Fix:** The vote skips the check only if the resulting row is exactly the one that the home checked.
- **Tests:** `engine.RestorableStateTest.UpsertFromBeforeAnAddedColumnRespectsTheRowSizeLimit`; script
  `operator_upsert_exceeds_row_limit`.
- **Cost:** Such a block aborts with "the restart budget is exhausted", which does not name the size limit.
