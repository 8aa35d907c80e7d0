# A cut-off site acknowledges commits after its recovery

- **Found by:** the model tester for the cluster.
- **How it showed:** The row was in neither the cluster nor the report, and the status was healthy.
- **Cause:** An isolated site needs no lease.
- **Fix:** **The loss remains.** The old site sees the same history whether the others have replaced it or are only cut off, and
  in the second case it must keep tripping. A node that an old one calls now warns for 10 minutes and logs it, so that the
  operator keeps that directory.
- **Rejected:** A lease from the other sites, which would stop local protection in every partition.
- **Tests:** `engine.RecoveryReportTest.CallOfAnOldNodeRaisesAWarning`; script `cluster_old_site_acknowledges_after_recovery`.
- **Cost:** None.
