# Increments after ADD COLUMN exceeded the row memory limit

- **Found by:** the model tester for overload and limits.
- **How it showed:** Increments of criticality 0 took the rows to 319% of the limit, and criticality 15 could insert nothing.
- **Cause:** An update stores the defaults of the columns that its row lacks, but an addition never counted as growth.
- **Fix:** An addition counts as no growth only if its row has all columns.
- **Tests:** `engine.MemoryBudgetTest.CountsDefaultsThatIncrementsStore`; script `stress_added_column_exceeds_limit`.
- **Cost:** At the limit, a row's first increment after `ADD COLUMN ... DEFAULT` can abort with `limit_exceeded`, as its
  other updates already did.
