# An upsert rewrote a key of -0 as 0

- **Found by:** the model tester for SQL
- **How it showed:** After `ON CONFLICT DO UPDATE` of every other column with the key 0, a stored -0 was 0. PostgreSQL
  keeps it.
- **Cause:** Such an upsert writes the whole row without reading it.
- **Fix:** It reads the row if a `double precision` key column is 0.
- **Tests:** `QueryTest.FullRowUpsertKeepsTheSignOfAZeroKey`.
- **Cost:** That key takes a lock, and upserts on tables with such a key column use no write template.
