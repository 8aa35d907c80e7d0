# A check did not wait for the sample that its child needed

- **Found by:** The model tester for the core.
- **How it showed:** A check committed on a reading with 120 ms left, 20 ms before the next sample. Its child needed 183 ms, and was refused 19 of 19 times.
- **Cause:** The wait used only the times of children that had been admitted within the last second. A refused child recorded none, and a first firing had none.
- **Fix:** Without a measured time that fits, the check runs its children without any row, and derives a lower bound from the shards that they address
  (`txn/child_prediction.cpp`). A first firing waits if no child could commit, and a retry if any could not. A child that its data deadline refuses records its
  time too.
- **Rejected:** Keeping the measured time for ever helps no first firing, and a value that is too high is never corrected.
- **Limit:** A child whose target depends on a row that it reads is underestimated until one has been refused within the last second. A client's check does not
  wait for its children.
- **Tests:** `ChildTimingTest`, at three round trips, for children, grandchildren, mixed distances and a check that must not wait, and the script.
- **Cost:** A check whose readings have under 1 s left, and whose rule has no recent child at that shard, interprets one child once more. All runs of a
  prediction share 8,192 steps.
