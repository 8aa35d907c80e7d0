# A recovery silently revived aborted writes

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Rows of transactions that were answered as aborted appeared, and the report was empty.
- **Cause:** The end of a leader's log counted as committed, unless a survivor had heard a later term.
- **Fix:** The report lists as `unconfirmed` each commit that neither a later entry nor another shard confirms.
- **Rejected:** Dropping those commits. The same directory results if the entry was replicated and acknowledged just before the
  loss, so no rule can be right in both histories.
- **Tests:** `engine.RecoveryReportTest.RowOfATransactionThatMayBeAbortedIsListed`; script
  `operator_recovery_revives_aborted_write`.
- **Cost:** The rows stay.
