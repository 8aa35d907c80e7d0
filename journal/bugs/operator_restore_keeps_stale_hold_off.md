# A restore into an emptied cluster lost a lockout

- **Found by:** the second model tester for the operator's tools.
- **How it showed:** After its definitions were dropped, a standby accepted a newer backup. An ended hold-off stayed
  in place of the running one, and the rule acted again.
- **Cause:** Hold-offs outlive a `DROP`, and the restore checked only that no definition exists.
- **Fix:** It refuses a cluster that has ever had a definition.
- **Rejected:** Deleting the hold-offs: cursors and stream numbers would still be those of the earlier contents.
- **Tests:** `cluster.BackupTest.RefusedRestoreChangesNothing`; script `operator_restore_keeps_stale_hold_off`.
- **Cost:** A standby needs empty directories for each restore.
