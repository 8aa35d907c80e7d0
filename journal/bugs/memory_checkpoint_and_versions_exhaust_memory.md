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
- **Still open:** with the lower default, one replica exited in a run of the script beside 17 others. That is not traced.
