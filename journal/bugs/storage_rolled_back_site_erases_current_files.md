# A rolled-back site overwrote its current files when they were put back

- **Found by:** the model tester that checked the storage and backup fixes.
- **How it showed:** The current directories were moved back one replica at a time, and the commit was then gone from
  all disks.
- **Cause:** Rolled-back replicas still elect a leader, whose term rises with each start, and it replaced each
  returned log.
- **Fix:** A replica stores that it is rolled back, and says so in every message. One that starts on other files
  ignores all but its probes.
- **Rejected:** Ending the elections: the followers would never learn that the rollback record is committed.
- **Tests:** `engine.UnverifiedFilesTest.RolledBackReplicasKeepOffTheCurrentFilesThatReturnOneByOne`; script
  `storage_rolled_back_site_erases_current_files`.
- **Cost:** The site serves again only when all current directories are back.
