# A delayed second recovery stopped the recovered site

- **Found by:** the model simulator runs and the model tester for the cluster.
- **How it showed:** The site was `rolled_back`, with the commits that it had acknowledged since.
- **Cause:** The survivors logged any fence, on a check that could be arbitrarily old.
- **Fix:** A command claims the new nodes before its first fence. They refuse a claim after an adoption, and an adoption after a
  later claim.
- **Rejected:** Letting a survivor refuse while it hears the site. One that is no neighbor would still log the fence.
- **Tests:** `engine.RecoveryReportTest.DelayedCommandNeverFencesTheRecoveredSite`, `recovery_claim.pml`; script
  `cluster_overlapping_recovery_stops_site`.
- **Cost:** One more log write. A cluster of version 7 has no claims.
