# The elements of an array parameter compared as text

- **Found by:** the model tester for SQL.
- **How it showed:** `max` of `unnest($1)` with psycopg's `[10.5, 9.5, 100.0]` committed 9.5.
- **Cause:** The gateway cast only scalar parameters to their declared types, and the compiler took an untyped array for `text[]`.
- **Fix:** The gateway casts declared arrays too. As in PostgreSQL, `unnest` and a subscript reject an untyped parameter or
  literal, also one that `cardinality` has made `text[]`. Stored definitions compile as before.
- **Tests:** `ArraySemanticsTest.ElementsOfAnUntypedArrayAreNotComparedAsText`, `interfaces.driver_values`.
  `tests/repro/sql_array_parameter_compares_as_text.py`.
- **Cost:** The Python client declares no types, so its list of strings in `unnest` now needs a cast. A `numeric[]` is left to
  inference, since no array holds its digits.
