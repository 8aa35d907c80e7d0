# `count(*)` of an `unnest` query was 1

- **Found by:** the model tester for SQL.
- **How it showed:** `SELECT count(*) FROM (SELECT unnest(ids)) z` gave 1 for every array.
- **Cause:** The compiler counts the input of a subquery that keeps its row count, and a `SELECT` without `FROM` has one input
  row.
- **Fix:** An `unnest` query does not keep its row count.
- **Tests:** `ArraySemanticsTest.CountsTheElementsOfAnUnnestQuery`, `postgres.queries`.
  `tests/repro/sql_count_of_unnest_is_one.py`.
- **Cost:** None.
