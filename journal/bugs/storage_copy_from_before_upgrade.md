# Copies from before an upgrade counted as originals

- **Found by:** the model tester that checked the fixes for copied files.
- **How it showed:** An isolated site served them, streams reused their numbers, and one later disk overwrote the
  majority.
- **Cause:** Earlier formats have no `STATUS`.
- **Fix:** Each upgrade draws a branch id. A directory without `STATUS` is a copy if its newest segment was modified
  before its birth, as after `cp -a`, `rsync -a` or `tar`.
- **Rejected:** Treating every upgraded directory as a copy would end all stored sequence numbers at each upgrade.
- **Tests:** `storage.StatusFileTest.EarlierFormatIsUnverifiedIfItsFilesAreYoungerThanTheirContents`; script
  `storage_copy_from_before_upgrade`, also with `sequence` and `isolated`.
- **Cost:** A copy without its modification times gets only the branch. The upgrade tests touch their unpacked
  segments, which would otherwise be copies.
- **Review:** A second model upgraded real clusters of 825fe29 with one of three sites down. The other two served after an upgrade in
  place, also after `chown`, `chmod`, `mv`, a `cp -a` that was only kept, or a move with `cp -a` on which the old build had run.
  Directories fresh from `cp -a` or `tar` are copies: their sites waited, named the missing neighbor, and served once it had started.
  `rsync` was not installed. So the `touch` stands for an upgrade in place, and hides no hang.
