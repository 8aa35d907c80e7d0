# The parameter 2.5 became 2

- **Found by:** the model tester for clients.
- **How it showed:** `SELECT kw / $1::float8 FROM feeder WHERE kw > $1` described `$1` as an integer, and asyncpg truncated the value. So did `IN ($1, 2.5)` and `HAVING sum(kwh) >= $1`.
- **Cause:** The first use fixes a parameter's type, and the compiler bound LIMIT and WHERE before the select list. `IN` compared pairs, and `sum(bigint)` counted as an integer.
- **Fix:** The select list is bound before WHERE and LIMIT, and RETURNING before SET, as in PostgreSQL. A parameter that is a whole output gets its type after those clauses. The constants of an `IN` list share
  one type, and a parameter that is compared with or multiplies `sum(bigint)` is numeric.
- **Failed attempt:** Making it numeric in `+`, `-` and `coalesce` too turned those results into doubles, and the gateway rounded integer text above 2^53. The model tester for storage found
  that (script `gateway_sum_parameter_loses_digits`). A driver that sends the parameter as a binary double still needs `$1::bigint` for such values.
- **Fixed later:** [Record fields, `min` and `max`](sql_record_sum_divides_as_integer.md), and [added parameters](gateway_sum_truncates_added_parameter.md).
- **Tests:** `sql.NumericTest.ParameterHasTheTypeOfItsFirstUseInTheOrderOfPostgresql`; script `gateway_parameter_inferred_from_where_first`.
- **Cost:** A statement that relied on the former order needs a cast, as it does in PostgreSQL.
