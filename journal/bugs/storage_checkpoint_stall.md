# A checkpoint scanned all free row slots in one step

- **Found by:** the model tester for storage.
- **How it showed:** After a table of 4,000,000 rows was dropped, each checkpoint blocked the shard's thread for 13 to 103 ms.
- **Cause:** A chunk ended only when it had 56 KiB, and a free slot or a deleted row adds no bytes.
- **Fix:** A chunk also ends after 2,048 slots. It may then be empty.
- **Tests:** `state.SnapshotChunkSize.EmptyRowSlotsAreScannedInSteps`; script `storage_checkpoint_stall`.
- **Cost:** Such a checkpoint takes 3 ms longer for each 2,048 free slots.
- **On a busy host:** With steps of 16,384 slots, the script still saw 13 to 17 ms. It measured the thread's CPU time during a whole transaction. In three such cases, the
  transaction took 53 to 76 ms and the thread slept 32 to 50 times, so these were many short steps. The longest ones without the fix had 3 to 5 sleeps.
  The script now subtracts 0.25 ms for each sleep beyond the usual 8, and drops 6,000,000 rows, because 4,000,000 no longer failed without the fix.
  It then still saw 14 to 19 ms over about a dozen steps, so the steps are now an eighth as long.
- **Review:** A second model found the replaced script not as strict. Its table and its 12,000 writes are stricter, but the credit for sleeps hides a real
  step of 15 ms in any transaction with 18 sleeps. Both versions failed on 825fe29 and passed with the shorter steps, once each at a load average of about 60.
  So the credit is removed, and the larger workload stays.
