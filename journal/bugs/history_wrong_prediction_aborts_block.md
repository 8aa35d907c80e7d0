# A check that changed nothing aborted an operator's block

- **Found by:** the model tester for histories.
- **How it showed:** 5 of 5 blocks aborted with `conflict`.
- **Cause:** The locking reads and intents of a predicted branch preempted at full rank before any guard was checked.
- **Fix:** They yield as a predicted child does, and the transaction runs again with exact reads. So do its early children, and it takes no timestamp locks.
  Three cases do not yield: a site that has all speculative guards, because it checks them first; the intents on a row of such a guard, for which an exact read
  waits too; and the top class with a short deadline. If the exact attempt fails its validation, the next one speculates without yielding, because its predictions
  are then as new as an exact read.
- **Rejected:** Yielding to every promise, or locking after a failed exact attempt, would make each crossing of a busy row take locks: the collapse in
  [speculative guards](../speculative-guards.md).
- **Tests:** `engine.UntakenBranchTest.ResultIsThatOfExactExecution`, `UntakenEffectTest.EarlyChildPreemptsNothing` and `TimestampLockPreemptsNothing`; script
  `history_wrong_prediction_aborts_block`.
- **Cost:** A right prediction that meets a lock costs up to three more round trips.
