# A recovery repeated a handed-over child

- **Found by:** the model tester for the operator's tools.
- **How it showed:** 100 MW were shed instead of 50, and the report was empty.
- **Cause:** The successor answered a handoff to its predecessor as failed, so the episode retried the key.
- **Fix:** It records the outcome `canceled` with an unknown status, and answers the handoff as a write. The report lists it.
- **Rejected:** An outcome at the source, which I built first: `firmdb_transactions` and `get_outcome` ask only the id's home.
- **Tests:** `engine.RecoveryReportTest.ChildThatMayHaveRunAtTheLostSiteIsNotRetried`; script
  `operator_recovery_repeats_remote_child`.
- **Cost:** A child that was sent just before the loss and never ran is not retried in that episode. The report and its outcome
  say so.
