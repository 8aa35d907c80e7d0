# A fraction that is added to sum(bigint) was truncated

- **Found by:** The model tester of the fix of [parameter types](gateway_parameter_inferred_from_where_first.md)
- **How it showed:** With asyncpg, `sum(kwh) - $1 >= 9` was true for 2.5 and a sum of 11. So were `coalesce`, `least`, `CASE` and `%`.
- **Cause:** The sum has the type bigint, so the parameter was described as one, and the driver truncated it.
- **Fix:** The gateway describes every parameter that takes its type from such a sum as numeric, as PostgreSQL does, and passes it on as text.
  The compiler compiles the statement again with those parameters as numerics, and keeps that version unless a result column changes its type.
  Otherwise they stay bigints, and a fraction is an error.
- **Rejected:** Always numeric. Clients see a numeric as a double, so `coalesce(sum(b), $1)` lost digits above 2^53 and changed its type for existing programs.
  A numeric result type would remove that last error, but needs a new value type in every client.
- **Tests:** `postgres.numeric` compares 15 expressions and their described types with PostgreSQL 15; `sql.NumericTest.ParameterBesideSumKeepsItsFractionOrIsRejected`.
- **Cost:** Such a statement is compiled twice.
