# A `CASE` with a row test and a computed result omitted a named reading

- **Found by:** the model tester for the fixes of SQL.
- **How it showed:** `CASE WHEN line IN (1, 7) THEN mw > 0 ELSE false END` summed line 1 alone while line 7 was missing.
- **Cause:** Since a `CASE` that chooses each row's limit must not require a retired sensor, no `CASE` with a row test and a computed result named a key.
- **Fix:** Such a `CASE` names keys if it selects by them: its tests list values of the same key columns and its `ELSE` rejects the other rows, or it uses only key columns and its `ELSE` lists values too.
- **Tests:** Three forms in `ListedReadingTest.EveryFormOfAListNamesItsReadings`, two counterexamples in `CaseThatChoosesAConditionForEachRowNamesNoKey`, and `tests/repro/sql_case_with_condition_omits_named_reading.py`.
- **Cost:** None at run time. Such a `CASE` still names no key if it has a subquery or computes a value without a column, because that could fail in a branch that no row takes. docs/sql.md says so.
