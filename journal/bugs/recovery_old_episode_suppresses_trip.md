# An old backup's episode suppressed a trip

- **Found by:** the tester of recovery and restore.
- **How it showed:** A new overload after a recovery tripped nothing.
- **Cause:** Only a later cross-site commit counted as evidence of the source's age.
- **Fix:** A backup's age is measured at the recovery. The sensors of an outdated source are loaded without values, since an expiry rule would act again without its episode.
- **Tests:** `engine.ContinuedCluster.OldBackupOfLocalSiteSuppressesNoActionAndRepeatsNoExpiry`; script `recovery_old_episode_suppresses_trip`.
- **Cost:** A condition that has lasted since such a backup acts again, and the report lists it.
