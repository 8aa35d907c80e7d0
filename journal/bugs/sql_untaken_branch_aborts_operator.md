# The intent of an untaken branch aborted an operator's block

- **Found by:** the model tester for SQL.
- **How it showed:** A critical call and a block that share no row did not both commit.
- **Cause:** The intent took the block's lock at one site, while the guard was at another.
- **Fix:** That of [history_wrong_prediction_aborts_block](history_wrong_prediction_aborts_block.md).
- **Tests:** `engine.UntakenBranchTest.ResultIsThatOfExactExecution`; script `sql_untaken_branch_aborts_operator`.
- **Cost:** That of [history_wrong_prediction_aborts_block](history_wrong_prediction_aborts_block.md).
