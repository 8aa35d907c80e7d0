# A backup from before the finalization repeated every expiry action

- **Found by:** the tester of recovery and restore.
- **How it showed:** A failed sensor's rule acted again 60 s after the restore.
- **Cause:** Cluster version 7 saves no episode of an expiry rule, but the backup had the sensors.
- **Fix:** Such a backup saves its sensors without values, which fail queries and raise no expiry event. Both commands warn.
- **Tests:** script `restore_unfinalized_backup_repeats_expiry`.
- **Cost:** A backup with reading tables asks each shard for its version.
