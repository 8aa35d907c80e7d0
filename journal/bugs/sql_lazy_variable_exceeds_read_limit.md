# Repeated reads of one key counted as many

- **Found by:** the model tester for SQL.
- **How it showed:** A procedure that read one key and one range of 4,200 rows failed with "reads more than 4096
  keys".
- **Cause:** Each use of a symbolic variable requested its row again, and each request counted.
- **Fix:** A run counts distinct requests, by their hashes.
- **Tests:** `engine.FalseAbortTest.RepeatedReadsOfOneKeyCountOnce`; script `sql_lazy_variable_exceeds_read_limit`.
- **Cost:** One hash for each request.
