# asyncpg could not pass an array

- **Found by:** the model tester for SQL.
- **How it showed:** Every list failed with "expected str, got list".
- **Cause:** The gateway described an array parameter as `text`.
- **Fix:** It describes the array's type. asyncpg then looks that type up with a recursive query on `pg_type`, which the emulated
  catalog recognizes and answers.
- **Tests:** `interfaces.driver_values`. `tests/repro/sql_asyncpg_rejects_array_parameter.py`.
- **Cost:** An asyncpg program that passed the literal as a string must pass a list, as for PostgreSQL.
