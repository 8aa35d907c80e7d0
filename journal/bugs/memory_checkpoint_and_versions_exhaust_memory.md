# A full site ran out of memory within every budget

- **Found by:** the model tester for the operator's tools
- **How it showed:** With 1 GiB nodes full of 29 KB rows, updates during a checkpoint and four reading blocks made two
  replicas exit.
- **Cause:** The default limit was half of the memory. A checkpoint's copies can take as much again, old versions 90%
  and read sets 25%.
- **Fix:** The default is a third.
- **Rejected:** Counting the copies in the version budget: each follower checkpoints at its own time, which the leader
  does not see. Canceling a checkpoint with too many copies: under steady updates the log would fill the disk.
- **Tests:** The test of `derive_row_memory_limit`; script `memory_checkpoint_and_versions_exhaust_memory`, which also
  passed once without the fix on a busy host.
- **Cost:** A third less room for rows by default. An independent test showed that a site at 70% of the old
  default refuses inserts after the upgrade, so the changelog has a check to make before it.

## The second cause

With the lower default, one replica still exited in a run of the script beside 17 others.

- **Trace:** I sampled each node's data segment and `firmdb_old_version_bytes` during the script. The versions reached 296 MiB, although
  their budget is 187 MiB, and a former leader had 918 of its 1,024 MiB. The exit itself did not recur in three runs.
- **Cause:** The budget ignored upserts, assuming that the log's throughput bounds them. It also counted an undecided write as its row,
  but a version of 29 KB takes a block of 56 KiB. A version over 56 KiB counted as less than its size. Besides, all budgets together exceeded three times the limit.
- **Fix:** Every write but a delete counts the version that it supersedes, with its padding. The default limit is 30%, which also covers the episodes.
- **Tests:** `engine.MemoryBudgetTest.ShedsUpsertsOfLargeRows` and `MinorUpdatesDoNotGetACriticalOneRefused`. The latter, and the script
  `memory_minor_updates_refuse_trip`, had relied on minor updates exceeding their share. The test now fills the budget with readings.
- **Cost:** A tenth less room for rows by default. Upserts of large rows can be refused with `overload`, and updates of rows over 19 KB are refused sooner.
  The script committed 3,512 transactions in one run, against 9,118 to 10,262 in three before, all on a busy host.
