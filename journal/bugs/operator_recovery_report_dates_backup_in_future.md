# The report dated the loss hours in the future

- **Found by:** the model tester for the operator's tools.
- **How it showed:** It said that only local commits after a future time were lost.
- **Cause:** It printed the backup's commit timestamp as a time.
- **Fix:** It prints the backup's site time.
- **Tests:** `engine.SteppedSiteRecoveryTest.ReportDatesTheBackupByItsSiteTime`; script
  `operator_recovery_report_dates_backup_in_future`.
- **Cost:** None.
