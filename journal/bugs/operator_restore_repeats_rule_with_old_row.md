# After a restore, a rule with OLD acted again

- **Found by:** the model tester for the operator's tools.
- **How it showed:** The first sample had a NULL `OLD`, or no history, and ended the restored episode.
- **Cause:** A backup had no samples, and their absence counted as a false condition.
- **Fix:** The saved sample is the first one's `OLD`. For older backups, a missing `OLD` ends no restored episode. A history range
  from before the restore fails.
- **Tests:** `engine.Seeds/RandomContinuationTest.*`, `engine.ContinuedCluster.MissingOldRowOfFormat3EndsNoEpisode`; script
  `operator_restore_repeats_rule_with_old_row`.
- **Cost:** None.
