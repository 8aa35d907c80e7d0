# An untaken branch added a skipped site to the result

- **Found by:** the model tester for locks and speculation.
- **How it showed:** A complete local trip listed a stopped site in `skipped_sites`.
- **Cause:** The list outlived the attempt with the wrong prediction.
- **Fix:** A restart for a prediction removes the unreachable sites, which the next attempt skips again at once if it needs them.
  A site that is only silent stays in the list, because a second wait for it could cost the deadline.
- **Tests:** `engine.PredictionRepairTest.OnlyATakenBranchReportsASkippedSite`; script `history_untaken_branch_reports_skipped_site`.
- **Cost:** `firmdb_skipped_sites_total` can count a site twice for one transaction.
