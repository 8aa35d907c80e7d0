# `$1 > $2` compared numbers as text

- **Found by:** the model tester for SQL.
- **How it showed:** With 1000.0 and 900.0, it stored false.
- **Cause:** Parameters without a typed operand are text, as in PostgreSQL, and any value was converted to text.
- **Fix:** Such a parameter accepts only text and NULL. The error suggests a cast. `SELECT $1`, `$1 || 'a'` and a parameter for a
  text column still convert a number.
- **Failed attempt:** Marking a parameter only at its first use missed `$1 || ' MW', $1 > $2` (script `sql_selected_parameters_compare_as_text`).
- **Tests:** `sql.CompatibilityTest.NumberIsNotComparedAsText`; script `sql_number_parameters_compare_as_text`.
- **Cost:** `coalesce($1, $2)` and `CASE` over parameters need a cast for numbers too.
