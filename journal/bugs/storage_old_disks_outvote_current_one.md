# Two disks of an earlier branch excluded the only current log

- **Found by:** the model tester that checked the fixes for copied files.
- **How it showed:** After a site had moved to copies, two replicas on the old disks served without its later commits,
  and the status advised to empty the third.
- **Cause:** A regression of the [branches](storage_abandoned_disk_overwrites_site.md): they had no order, so the
  majority decided.
- **Fix:** A branch that serves has a higher generation than its parent. A replica does not catch up while a peer has
  a higher one, and the status says which directory to keep.
- **Rejected:** Letting the later branch win by itself: the operator may have returned to the earlier files on
  purpose.
- **Tests:** `engine.UnverifiedFilesTest.DisksFromBeforeAMoveDoNotOutvoteTheCurrentOne`; script
  `storage_old_disks_outvote_current_one`, also with `one_disk`.
- **Cost:** Such a site needs an operator. So does a restart beside one stray directory of a later generation.
