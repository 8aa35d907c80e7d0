# A follower that had missed a rollback claimed the later commits

- **Found by:** The model tester for the storage fixes.
- **How it showed:** A follower was down when its site stopped as `rolled_back`. With `--clear-rollback`, all three stayed `recovering`, and their warnings
  advised emptying the other two. That lost 2,500 acknowledged rows.
- **Cause:** A rolled-back branch has no generation, so the warnings were those for directories from before a start from copies.
- **Fix:** Both sides now say which directory to move aside for `--clear-rollback`.
- **Rejected:** Joining them under that option. The directory without the rollback can also be the current one, whose log would be overwritten.
- **Tests:** `engine.UnverifiedFilesTest.WarningsNameBothRemediesIfAReplicaHasMissedTheRollback`; the script of this name.
- **Cost:** The site still waits for the operator.
