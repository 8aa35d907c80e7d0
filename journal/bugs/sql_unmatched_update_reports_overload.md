# An `UPDATE` of no row aborted with `overload` on an idle site

- **Found by:** the model tester for SQL.
- **How it showed:** After about 2,200 updates of a missing row, every other one aborted with "the restart budget is exhausted".
- **Cause:** The second run with exact reads took more from the restart budget than the transaction had added.
- **Fix:** That run is free. A transaction has at most one, so it cannot feed a collapse.
- **Tests:** `engine.ExactFallbackTest`; script `sql_repeated_unmatched_update_aborts`.
- **Cost:** Under overload, such a transaction runs twice instead of aborting.
