# sum(bigint) divided as an integer from a record field

- **How it showed:** A record field that held a sum of 18, divided by 4, gave 4. So did `min` and `max` of such sums, and `nullif`.
- **Cause:** The sum is a bigint with a flag that makes it divide like a numeric, and those three dropped the flag.
- **Fix:** They keep it. A field that is assigned by itself becomes a real numeric, so `r.total := r.total / 4` keeps its fraction.
  A stored procedure that uses such a quotient as a bigint argument, limit or bit operand still compiles, and rounds it.
- **Rejected:** A real numeric for every such sum. Guards on `sum(balance)` need an integer to stay intents, and clients would get doubles.
- **Tests:** `postgres.numeric` compares 11 cases with PostgreSQL 15; `sql.NumericTest.StoredProcedureThatUsesAQuotientOfSumsAsAnIntegerCompiles`.
