# `unnest` took a column of the enclosing query

- **Found by:** the model tester for SQL.
- **How it showed:** `FROM setting s, unnest(ARRAY[low_kw])` in a subquery used the enclosing row's `low_kw`, and stored 20
  instead of 900.
- **Cause:** The earlier tables of the `FROM` clause were hidden, as from a subquery. In PostgreSQL a function there is lateral.
- **Fix:** The arguments are bound with those tables visible, and a reference to one is an error, like `LATERAL`.
- **Tests:** `ArraySemanticsTest.UnnestDoesNotSkipAnEarlierTableOfItsFromClause`. `tests/repro/sql_unnest_binds_outer_column.py`.
- **Cost:** A stored definition keeps its binding, because a stored catalog must compile. Replacing it reports the error.
