# A trip waited for the lock of its untaken branch, and its contingency ran

- **Found by:** the model tester that followed the other testers' leads.
- **How it showed:** The trip missed its deadline behind a more critical block, or failed on the memory of an insert that it did not make.
- **Cause:** The predicted branch's locking read waited before any guard was sent, and the memory limit precedes the guards.
- **Fix:** The read [yields](history_wrong_prediction_aborts_block.md), and [a failure runs again](history_wrong_prediction_needs_lost_site.md).
- **Tests:** `engine.UntakenBranchTest.ResultIsThatOfExactExecution` and `UntakenEffectTest.InsertNeedsNoMemory`; script
  `history_wrong_prediction_runs_contingency`.
- **Cost:** That of [history_wrong_prediction_aborts_block](history_wrong_prediction_aborts_block.md).
