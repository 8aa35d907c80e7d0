# A backup did not fit its own cluster after ADD COLUMN

- **Found by:** the second model tester for the operator's tools.
- **How it showed:** The restore failed with `limit_exceeded`, although the source used 70% of the same limit.
- **Cause:** `ADD COLUMN` rewrites no row, but the restore stored each default.
- **Fix:** A restored row is stored without its trailing added columns that have their defaults.
- **Tests:** `cluster.BackupTest.RestoredDefaultsOfAddedColumnsTakeNoMemory`; script
  `operator_restore_added_column_exceeds_memory`.
- **Cost:** None.
