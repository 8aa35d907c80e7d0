# A recovery dropped a delayed step without a trace

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Load stayed shed, with no outcome and no line in the report.
- **Cause:** The source's pending firings were ignored, and a handoff to the predecessor got no outcome.
- **Fix:** Each gets the outcome `canceled` under its own id, and a line in the report.
- **Rejected:** Starting the steps. A source can lack the disarming that canceled one.
- **Tests:** `engine.All/ContinuationTest.DelayedStepRunsOrIsCanceled/*`; script `operator_recovery_drops_delayed_step`.
- **Cost:** None.
