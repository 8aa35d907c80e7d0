# A restore changed which rules fire

- **Found by:** the model testers for the operator's tools. The manual named the first two as limits.
- **How it showed:** After a restore, `arm_rule` committed but the rule stayed dead; a rule acted again within its hold-off;
  and a timer's commits fired none of the rules that a later script created.
- **Cause:** A backup had a disarmed rule as disabled, and no hold-offs. Each script of rules took effect at once.
- **Fix:** Format version 2 has the disarmed rules and the rows of `firmdb_hold_offs`. A restore creates disarmed and timer
  rules disabled, disarms the former, waits for every site, and enables both last. A restored hold-off gets a new
  `started_at`: after a clock step, a site would add the time from the old one to the restore to the hold-off. For the
  same reason, the backup moves `ends_at` by the steps of the old cluster's clocks.
- **Open:** Cursors and events are not saved: script `operator_restore_loses_cursor`. A cursor that is restored at the
  stream's origin would deliver every restored row as a command, so it needs a stored gap.
- **Tests:** `interfaces.backup`, `BackupTest.RestoresArmingApartFromEnabling`, which replaces the test that a disarmed rule is
  saved as disabled; scripts `operator_restore_leaves_rule_dead`, `operator_restore_loses_hold_off`,
  `operator_restore_runs_timers_early`.
- **Cost:** Backup format version 2, which earlier releases do not read.
