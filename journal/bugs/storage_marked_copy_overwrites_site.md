# Marking a directory as a copy erased its branch

- **Found by:** a model tester for the operator's tools.
- **How it showed:** One replica was restored from a snapshot of an abandoned history, and marked with `echo unverified > STATUS` as the
  manual says. The site then served 200 abandoned rows and none of 20 acknowledged ones. A corrupt `STATUS` did the same.
- **Cause:** Only `STATUS` had the [branch](storage_abandoned_disk_overwrites_site.md), and the unknown branch matches every other.
- **Fix:** The file `BRANCH` has it too. A log for which both files lack it gets a branch that matches only other such logs.
- **Rejected:** That last rule alone, because marked directories of different histories would then accept each other.
- **Tests:** `storage.StatusFileTest.MarkedOrCorruptStatusKeepsTheBranch`, `LostBranchDoesNotMatchEveryOther`; script
  `storage_marked_copy_overwrites_site`, also with `zeroed`.
- **Cost:** One more file, and two syncs when the branch changes.
