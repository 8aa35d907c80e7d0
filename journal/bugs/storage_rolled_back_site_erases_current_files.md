# A rolled-back or waiting site overwrote its current files

- **Found by:** the model tester that checked the storage and backup fixes. The next one broke the first fix twice.
- **How it showed:** The current directories were moved back one replica at a time, and the commit was then gone from
  all disks. Later, one directory of such a failed start overwrote the intact majority.
- **Cause:** Replicas on older copies still elect a leader, whose term rises with each start, and its log replaced the
  better one.
- **Fix:** A rollback record starts a [branch](storage_abandoned_disk_overwrites_site.md), and so does an election on
  unverified files. A replica of another branch counts as a foreign disk.
- **Rejected:** The first fix stored a status `rolled_back`, which only starting replicas ignored. It missed a site
  that still waits for its neighbors, and running followers. Ending the elections would not do: the followers would
  never learn that the rollback record is committed.
- **Tests:** `engine.UnverifiedFilesTest`; scripts `storage_rolled_back_site_erases_current_files`,
  `storage_waiting_site_erases_current_files`, `storage_rolled_back_disk_overwrites_site`.
- **Cost:** A replica that is down while a branch starts must be emptied.
