# The report listed a step as canceled that a surviving site ran

- **Found by:** the tester of recovery and restore.
- **How it showed:** An operator who followed the report shed load twice.
- **Cause:** Every pending firing of the source was listed, whatever its home.
- **Fix:** One whose home survives has the line `handed_over`, which says that it may run.
- **Tests:** `engine.ContinuedCluster.StepAtASurvivorIsNotListedAsCanceled`; script `recovery_canceled_step_runs`.
- **Cost:** None.
