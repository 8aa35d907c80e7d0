# After a restore, a timer rule acted again in the same period

- **Found by:** the second model tester for the operator's tools.
- **How it showed:** A daily rule acted at once, although the restored rows had its effect. So did a `once` rule whose
  sensor still reported an overload.
- **Cause:** A backup has no episodes.
- **Fix:** Before the restore enables the timer rules, each site logs an episode for them at the backup's time. That
  also works for older backups.
- **Rejected:** Restoring the episodes of sensors. The new cluster has not seen the samples since the backup, so it
  cannot know that an overload is still the same one. Its first sample is the same in both cases, and staying silent
  would miss a new overload's trip. A hold-off, which is restored, bounds the repetition by time.
- **Tests:** `cluster.BackupTest.TimerDoesNotFireAgainInThePeriodOfTheBackup`; script
  `operator_restore_repeats_timer`. `operator_restore_repeats_once_rule` is expected to fail.
- **Cost:** A timer that was disabled, disarmed or still pending at the backup also waits for its next period.
