# Small differences from PostgreSQL

- **Found by:** the model tester for SQL; the last four rows were its leads and observations.
- **Tests:** `sql.CompatibilityTest`, `sql.SpeculationLimitTest`; script `sql_small_deviations`.
- **Cost:** A `CASE` column may have another name. An `UPDATE` of over 1,024 keys reads them before it fails.

| How it showed | Cause | Fix |
|---|---|---|
| `GROUP BY 1` rejected an expression with `'NaN'` | Constants were compared with `==` | NaN equals itself |
| `ORDER BY amount` sorted by the input of `CASE ... ELSE amount END` | The output was named `case` | In a client's result it has the name of its `ELSE`. Renaming it everywhere, tried first, kept a stored procedure from compiling |
| A hash key's cast failed on a row that an earlier condition excludes | Keys were computed for all rows | The table's earlier conditions apply first |
| `n <> 0 AND id = 10 / n` divided by zero | Keys were evaluated before filters | Earlier conditions without columns apply first |
| `SELECT ... INTO` failed in its second row | All outputs were evaluated | Only the first row's are. Its readings must all be fresh, so it is no `LIMIT 1` |
| An `UPDATE` of one row "wrote more than 1024" | Intents on missing rows counted | An exact run decides |
| So did `ON CONFLICT DO NOTHING` without a write | The input rows were counted | Only writes count |
| A loop over the head of a large queue failed after 32 rows | After any write, `LIMIT` no longer bounded a read | The bound grows by the transaction's deletes in the range, rounded up to a power of two. The exact count, tried first, doubled a loop's round trips |
| A block's deferred children exceeded the limit on arguments | Each statement counted from 0 | Earlier statements count |
| `power` of -Infinity and 0.5, or of 0 and -Infinity, was Infinity | Only finite operands were checked | Both are errors |
| `avg` of -0 was -0 | Its sum started at the first value | It adds 0 |
