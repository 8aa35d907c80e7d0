# A local trip was refused for a site that only its untaken branch names

- **Found by:** the model tester for histories.
- **How it showed:** All calls and firings of an isolated site were refused with `site_unreachable`, for the whole outage.
- **Cause:** Home refused the predicted branch before it sent the guard that would have corrected the prediction.
- **Fix:** A run records that a prediction chose a branch or fired a rule. Such an attempt is not aborted or refused while it has time left, but runs again with
  exact reads, which also correct the predictions. That attempt is not counted. It also runs again if a site that it awaits falls silent, or is too far for the
  time left. Supersession, cancellation and a class that home sheds are exempt.
- **Tests:** `engine.UntakenBranchTest.ResultIsThatOfExactExecution`; script `history_wrong_prediction_needs_lost_site`.
- **Cost:** A transaction that fails in its right branch takes one more attempt to learn that.
