# A lost site in an untaken branch ran a contingency

- **Found by:** the model tester for SQL.
- **How it showed:** 10 of 10 firings and calls were refused, and the contingency shed load.
- **Cause:** That of [history_wrong_prediction_needs_lost_site](history_wrong_prediction_needs_lost_site.md).
- **Fix:** That of [history_wrong_prediction_needs_lost_site](history_wrong_prediction_needs_lost_site.md). It covers a branch that reads too.
- **Tests:** `engine.UntakenBranchTest.ResultIsThatOfExactExecution`; script `sql_untaken_branch_needs_lost_site`.
- **Cost:** That of [history_wrong_prediction_needs_lost_site](history_wrong_prediction_needs_lost_site.md).
