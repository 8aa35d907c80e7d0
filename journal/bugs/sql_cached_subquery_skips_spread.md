# `max_sample_spread` ignored a cached subquery

- **Found by:** the model tester for SQL.
- **How it showed:** From the second call of a procedure on, samples 10 s apart opened a breaker despite a spread of 10 ms.
- **Cause:** The spread covers the readings recorded during the call, and a cached subquery records none.
- **Fix:** A procedure with a spread starts with an empty subquery cache. The rows are not read again.
- **Tests:** `sql.NamedReadingTest.SpreadCountsASubqueryThatAnEarlierCallRan`; script `sql_cached_subquery_skips_spread`.
- **Cost:** Each call evaluates its subqueries once.
