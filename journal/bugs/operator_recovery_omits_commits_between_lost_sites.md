# The report claimed that no commit between two lost sites was lost

- **Found by:** the model tester for the operator's tools.
- **How it showed:** It said "0 wholly lost", and called only local commits unlisted.
- **Cause:** Only homes and participants have ledger entries.
- **Fix:** The report says that commits among the lost shards are unlisted. They are still not named.
- **Rejected:** Ledger entries at witnesses. A ballot has neither transaction ids nor participants, so every proposal would grow,
  and the witnesses can be lost too.
- **Tests:** `engine.RecoveryReportTest.ReportOfSeveralLostSitesSaysThatItIsIncomplete`; script
  `operator_recovery_omits_commits_between_lost_sites`.
- **Cost:** None.
