# A backup had half of a transaction, or missed a disarming

- **Found by:** the model tester for the operator's tools.
- **How it showed:** A backup had the debit of a transaction, but not the new table that it credited. Another had a
  transaction's row without its `disarm_rule`, and after the restore the rule fired.
- **Cause:** The catalog and the arming are not versioned by timestamp. They were read at site 0 only, before the other
  sites had seen the backup's timestamp, so later transactions could still commit below it.
- **Fix:** Three rounds over all sites. The first reads the arming and chooses the timestamp; the arming is merged in the
  order that the sites use. The second makes every site write above the timestamp. The third requires an unchanged catalog
  version and arming sequence, and no undecided transaction that arms or disarms. Otherwise the backup starts again.
- **Rejected:** Comparing the arming after the copy, which fails a long backup at any call of `arm_rule`. Comparing it
  without the undecided transactions, because a scan waits for such a transaction and then has its rows.
- **Tests:** `interfaces.backup` (arming at a cut-off site), `SnapshotDescriptionTest.ReportsAnUndecidedDisarming`; scripts
  `operator_backup_splits_new_table`, `operator_backup_misses_arming`. `backup.SnapshotTest` has the race with DDL.
- **Cost:** Three round trips and log entries at each site.
