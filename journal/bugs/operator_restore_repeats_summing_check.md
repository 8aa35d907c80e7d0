# After a restore, a summing check acted again

- **Found by:** the model tester for the operator's tools.
- **How it showed:** The first probe summed one of two lines, ended the restored episode, and the rule shed twice.
- **Cause:** A backup had no sensors.
- **Fix:** Backup format 4 has each sensor's last sample, which a restore loads as expired, so the probe fails until all have
  reported.
- **Tests:** `engine.Seeds/RandomContinuationTest.*`; script `operator_restore_repeats_summing_check`.
- **Cost:** As in [the recovery's case](operator_recovery_omits_readings.md). A backup of format 3 still has the bug.
