# A wrongly predicted child aborted an operator's block

- **Found by:** the model tester for the core.
- **How it showed:** A check triggered nothing, but a block that had updated the breaker aborted with `conflict`.
- **Cause:** A predicted child voted and read at its full criticality, and so preempted.
- **Fix:** Its prepare and its reads are marked. On any conflict the site rejects it, and it starts afresh if the
  check triggers it.
- **Rejected:** Letting it wait until it is adopted, which needs one more message.
- **Tests:** `engine.FalseAbortTest.WrongPredictionAbortsNoBlock`; script `rules_wrong_prediction_aborts_operator`.
- **Cost:** A right guess that meets a conflict saves no round trip. `Prepare` and `Read` have one more field.
