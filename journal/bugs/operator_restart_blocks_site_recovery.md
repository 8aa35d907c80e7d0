# New nodes that had crashed blocked their recovery

- **Found by:** the final audit.
- **How it showed:** `site recover` found no leader until the directories were emptied again.
- **Cause:** With unverified files the shard waited for its neighbors' echoes, and they ignore another incarnation.
- **Fix:** A shard without definitions stops waiting when a message names another incarnation of it. It then refuses clients like
  any empty successor.
- **Tests:** `engine.RecoveryReportTest.NewNodesWithUnverifiedFilesAreRecovered`; script `operator_restart_blocks_site_recovery`.
- **Cost:** None.
