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
