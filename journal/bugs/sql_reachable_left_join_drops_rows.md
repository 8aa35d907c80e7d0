# `is_reachable` dropped the rows of a left join

- **Found by:** the model tester for SQL.
- **How it showed:** A sum was NULL with every site up, if the site column followed all other columns in use.
- **Cause:** The planner adds `site IS NOT NULL`, but the column was not decoded.
- **Fix:** The argument of `is_reachable` counts as used. That of `is_fresh` was always decoded.
- **Tests:** `sql.CompatibilityTest.IsReachableKeepsTheRowsOfALeftJoin`; script `sql_reachable_left_join_drops_rows`.
- **Cost:** None.
