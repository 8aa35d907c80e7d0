# A role could not look up the late values of its own statement

- **Found by:** the model tester for transaction histories.
- **How it showed:** `get_outcome` answered `committed` without a result, for good.
- **Cause:** Access to an outcome went by its procedure's name, which SQL text lacks, and a transaction's role is dropped at its
  deadline.
- **Fix:** From cluster version 8, the role is stored beside the late values, when they become overdue or the role would be
  dropped while they are awaited.
- **Failed attempt:** The pass first took a block's id from its commit record, which a commit chosen by recovery lacks. The
  simulator crashed on seed 2.
- **Tests:** `LateResultTest.OnlyTheRoleOfAStatementSeesItsLateValues`, also across a restart of the home site.
  `tests/repro/history_late_values_hidden_from_owner.py`.
- **Cost:** A small record for each late result, and a pass over the awaited results every 16 ms while there are any.
