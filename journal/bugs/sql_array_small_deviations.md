# Three small deviations of arrays and `stddev`

- **Found by:** the model tester for SQL.
- **How it showed:** A sum in an array divided as an integer, `stddev` of nanosecond times was 0, and `stddev(DISTINCT)` counted 0
  and -0 twice.
- **Cause:** Arrays dropped the mark of a sum. The argument of `stddev` was rounded to a double first, and duplicates were found
  by the bytes of its state.
- **Fix:** An array of sums keeps the mark. The state has an exact integer origin, so only differences are rounded, and it
  replaces -0 by 0.
- **Rejected:** Making such an array a `float8[]` would round large sums, and stop stored procedures that assign it to a
  `bigint[]` from compiling.
- **Tests:** `ArraySemanticsTest`, `postgres.queries`. `tests/repro/sql_array_small_deviations.py`.
- **Cost:** The state grows from 40 to 48 bytes.
