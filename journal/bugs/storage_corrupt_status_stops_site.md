# One directory with a higher generation stopped its site

- **Found by:** a model tester for the operator's tools.
- **How it showed:** One replica had a flipped bit in the branch of its `STATUS`, or a directory of an abandoned history that had moved more
  often. All replicas stayed `recovering`, and the status advised erasing the intact two, which lost 20 acknowledged rows.
- **Cause:** `STATUS` had no checksum, and a higher [generation](storage_old_disks_outvote_current_one.md) counted as a descendant.
- **Fix:** `STATUS` and `BRANCH` have a checksum, and the last eight branches that served. Probes carry those. Two histories with different
  branches of one generation are unrelated, so the majority decides between them.
- **Rejected:** Ordering branches by their start times, which would make a wrong clock choose a history.
- **Limit:** Another model tester started copies once as a trial, and later gave one replica that directory. The three disks then equal
  those after a real move to copies with two old disks back, where serving loses commits. So the site still waits for an operator. The status
  now names both cases and advises moving directories aside; its advice to erase had lost 20 rows.
- **Tests:** `storage.StatusFileTest.CorruptDigitOfTheBranchIsDetected`,
  `engine.UnverifiedFilesTest.AbandonedDiskOfAHigherGenerationDoesNotStopTheMajority`; scripts `storage_corrupt_status_stops_site`,
  `storage_abandoned_generation_stops_site`.
- **Cost:** One byte in each replication message, and up to 40 more in a probe. A directory that is eight or more generations ahead still
  counts as a descendant.
