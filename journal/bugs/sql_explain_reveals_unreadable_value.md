# `EXPLAIN` revealed a value that its role could not select

- **Found by:** the model tester for SQL.
- **How it showed:** A role with only `EXECUTE` found a hidden price by 16 `EXPLAIN CALL` statements.
- **Cause:** `EXPLAIN` needed only the privileges of its statement, but shows the branches that the definer's code took.
- **Fix:** The run is denied at its first read of a table without `SELECT`, including the reads that decide a predicted branch.
  The path to that read depends only on readable rows, so the denial reveals nothing.
- **Tests:** `ExplainPrivilegeTest`. `tests/repro/sql_explain_reveals_unreadable_value.py`.
- **Cost:** Such a role needs `SELECT` to explain a statement that reads.
