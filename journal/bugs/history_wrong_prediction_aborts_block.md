# A check that changed nothing aborted an operator's block

- **Found by:** the model tester for histories.
- **How it showed:** 5 of 5 blocks aborted with `conflict`.
- **Cause:** The locking reads and intents of a predicted branch preempted at full rank before any guard was checked.
- **Fix:** They yield as a predicted child does. So do the attempt's early children, and it takes no timestamp locks. The transaction then runs on a
  snapshot without locks. If that run writes, it is discarded, and the next attempt speculates without yielding: its predictions are as new as an exact read.
  Three cases never yield: a site that has all speculative guards, because it checks them first; the intents on a row of such a guard, for which an exact read
  waits too; and the top class with a short deadline.
- **Failed attempt:** The first version committed the exact run, as the review had proposed. It passed every test and script, but collapsed on busy rows: an
  exact update locks its row, and all other writers of the row then yielded to that lock. The table has the actions on time by class, from one run each of
  `firmdb-simbench storm.toml --imitate-servers --work-cost-us 4 --level 50000,1000,1 --level-ms 1500 --set keys.zipf=0.99`.

  | Version | `threshold-rule`, % | `select-case`, % |
  |---|---|---|
  | 58365e87 | 99.8, 99.3, 99.0, 97.6 | 99.9, 99.5, 99.4, 99.3 |
  | The exact run commits | 99.3, 93.7, 81.8, 33.5 | 40.4, 12.2, 4.0, 0.5 |
  | The exact run only confirms (chosen) | 99.9, 99.6, 99.3, 98.8 | 99.99, 99.92, 99.99, 99.92 |

- **Tests:** `engine.UntakenBranchTest.ResultIsThatOfExactExecution`, and `UntakenEffectTest.EarlyChildPreemptsNothing`, `TimestampLockPreemptsNothing` and
  `YieldingWritersOfABusyRowTakeNoLock`; script `history_wrong_prediction_aborts_block`.
- **Cost:** A right prediction that meets a lock costs two more round trips.
