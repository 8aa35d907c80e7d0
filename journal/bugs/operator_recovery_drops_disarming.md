# A recovery dropped a disarming

- **Found by:** the model tester for the operator's tools.
- **How it showed:** A work permit was loaded, but the reclosing rule was armed and closed the breaker.
- **Cause:** The arming came only from a survivor.
- **Fix:** The successor merges the source's changes in their usual order before its admission. Backup format 4 has their times.
- **Tests:** `engine.RecoveryReportTest.DisarmingThatOnlyTheLostSiteHasIsKept`; script `operator_recovery_drops_disarming`.
- **Cost:** None.
