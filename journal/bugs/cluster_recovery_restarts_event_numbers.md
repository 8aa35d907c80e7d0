# Event numbers restarted after a recovery

- **Found by:** the model tester for the cluster.
- **How it showed:** The manual's incremental export missed the new trips.
- **Cause:** The successor's event logs were new.
- **Fix:** The adoption starts them at the generation times 10^12. The skipped numbers count as evicted, so an export warns of the
  gap, and older clients still find the events.
- **Tests:** `engine.RecoveryReportTest.SequenceNumbersRiseWithEachRecovery`; script `cluster_recovery_restarts_event_numbers`.
- **Cost:** The numbers stop rising after 999 recoveries of a cluster.
