# A crash at the start of a branch left a site without a leader

- **Found by:** the model tester that checked the fixes for copied files.
- **How it showed:** All nodes of a site were killed just as their start on copies completed. One had stored the new branch, and all
  three stayed `recovering`.
- **Cause:** A regression of the [generations](storage_old_disks_outvote_current_one.md). Each replica stores a branch after it has
  applied the record, so the other two looked like disks from before the move. `--clear-rollback` had the same gap.
- **Fix:** The leader announces the branch in its messages, and logs it only when the replicas report that they have stored it as their
  next one. Replicas that share a branch or a next branch accept each other. An abandoned disk never has that random id.
- **Rejected:** Looking for the record's position in the other log, because branches reuse positions. Writing `STATUS` on the event
  loop, which would cause an election, and so another announcement, on a slow disk.
- **Tests:** `engine.Changes/CrashAtBranchTest`, `storage.StatusFileTest.NextBranchIsReportedOnceItIsDurable`; script
  `storage_crash_at_branch_stops_site`.
- **Cost:** One byte in each replication message. A start on copies takes two more writes of `STATUS` in series, and 500 ms more if a
  replica is silent or foreign.
