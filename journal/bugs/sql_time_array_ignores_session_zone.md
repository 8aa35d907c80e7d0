# The times in an array ignored the session's zone

- **Found by:** the model tester for SQL.
- **How it showed:** JDBC's `DELETE ... at = ANY (?)` in Berlin deleted the row of an hour later.
- **Cause:** The gateway passed a text array on unchanged, and the session rewrote only scalar literals. The node parses in UTC.
- **Fix:** Each element of a parameter or literal is resolved like a scalar. Outside UTC, a cast from text to `timestamptz[]` and
  such a literal without offsets in DDL are errors, as for scalars.
- **Tests:** `interfaces.driver_values`. `tests/repro/sql_time_array_ignores_session_zone.py`.
- **Cost:** The gateway parses an array of times once more.
