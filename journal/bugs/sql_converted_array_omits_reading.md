# `= ANY` of another number type left out a missing reading

- **Found by:** the model tester for SQL.
- **How it showed:** `line = ANY (lines)` with a `float8[]` committed 30 MW instead of 60.
- **Cause:** The planner ignored a widening cast of the key column in `=`, but not in `= ANY`.
- **Fix:** It ignores it in both. The filter remains where a double cannot tell bigints apart.
- **Tests:** `ListedReadingTest`, `postgres.queries`. `tests/repro/sql_converted_array_omits_reading.py`.
- **Cost:** None. Such a condition now reads single keys, within their limit.
