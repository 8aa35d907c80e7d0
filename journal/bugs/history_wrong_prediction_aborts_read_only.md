# A read-only check aborted for a write that it did not make

- **Found by:** the model tester for histories.
- **How it showed:** Each call aborted with "a read-only transaction cannot write or trigger".
- **Cause:** Home tested the effects of the predicted branch.
- **Fix:** A read-only call does not speculate.
- **Tests:** `engine.UntakenBranchTest.ResultIsThatOfExactExecution`; script `history_wrong_prediction_aborts_read_only`.
- **Cost:** None: a run without writes was already repeated with reads.
