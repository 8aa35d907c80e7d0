# A local trip was refused for the distance of its untaken branch

- **Found by:** the model tester for histories.
- **How it showed:** 10 of 10 trips were refused with "the measured delays need a deadline of at least ...".
- **Cause:** `plan_commit` judged the predicted writes.
- **Fix:** That of [history_wrong_prediction_needs_lost_site](history_wrong_prediction_needs_lost_site.md). A predicted branch also sets neither a rule's
  minimum deadline nor the margin of its readings.
- **Tests:** `engine.UntakenBranchTest.ResultIsThatOfExactExecution`; script `history_wrong_prediction_refuses_deadline`.
- **Cost:** That of [history_wrong_prediction_needs_lost_site](history_wrong_prediction_needs_lost_site.md).
