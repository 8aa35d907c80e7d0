# A `CASE` that chose each row's limit required a retired sensor

- **Found by:** the model tester for the fixes of SQL. It was a regression of an unreleased fix.
- **How it showed:** `CASE line WHEN 7 THEN mw > 900 ELSE mw > 500 END` failed with `stale_reading` after line 7 was retired. A branch that no row took raised its subquery's error.
- **Cause:** The search for named keys turned every `CASE` into a disjunction, in which a `WHEN` test looked like a selection.
- **Fix:** A `CASE` whose tests depend on the row names keys only if all its results are constants, and only in the branches that select.
- **Tests:** `sql.ListedReadingTest.CaseThatChoosesAConditionForEachRowNamesNoKey`, and the script.
