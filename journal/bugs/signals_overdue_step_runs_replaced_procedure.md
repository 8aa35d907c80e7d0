# An overdue step ran a replaced procedure after a restart

- **Found by:** the model tester for signals.
- **How it showed:** A site returned after a step's time, and ran the body that scheduled it instead of its replacement with an interlock.
- **Cause:** The step kept its version if the new leader had not compiled a newer one yet. A step whose attempt a new leader inherited also restarted with its logged
  version, without a check of its rules.
- **Fix:** A due step waits until the leader has compiled the version that its log had at the election, and the step's own. An inherited attempt that aborts returns to
  the scheduler.
- **Failed attempts and rejected fixes:** Waiting for the latest logged version would let every long compilation delay critical steps.
- **Tests:** `engine.StepSafetyTest.OverdueStepAwaitsTheLatestCatalog`; script `signals_overdue_step_runs_replaced_procedure`.
- **Cost:** A step misses its deadline if that compilation outlasts it.
