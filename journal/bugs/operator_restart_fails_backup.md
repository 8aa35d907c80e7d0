# A rolling restart failed a running backup

- **Found by:** the model tester that checked the storage and backup fixes.
- **How it showed:** The backup exited with "the scan's timestamp is no longer readable".
- **Cause:** A checkpoint has no old row versions, so a replica that restarted from one cannot serve an earlier
  snapshot.
- **Fix:** The backup starts again with a new snapshot, and takes at most five.
- **Tests:** `interfaces.backup`, which invalidates the snapshot by replacing a table; script
  `operator_restart_fails_backup`.
- **Cost:** Each attempt copies all rows again.
