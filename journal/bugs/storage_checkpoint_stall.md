# A checkpoint scanned all free row slots in one step

- **Found by:** the model tester for storage.
- **How it showed:** After a table of 4,000,000 rows was dropped, each checkpoint blocked the shard's thread for 13 to 103 ms.
- **Cause:** A chunk ended only when it had 56 KiB, and a free slot or a deleted row adds no bytes.
- **Fix:** A chunk also ends after 16,384 slots. It may then be empty.
- **Tests:** `state.SnapshotChunkSize.EmptyRowSlotsAreScannedInSteps`; script `storage_checkpoint_stall`.
- **Cost:** Such a checkpoint takes 3 ms longer for each 16,384 free slots.
- **A false alarm:** On a busy host, the script still saw 13 to 17 ms. It measured the thread's CPU time during a whole transaction. In three such cases, the
  transaction took 53 to 76 ms and the thread slept 32 to 50 times, so these were many short steps. The longest ones without the fix had 3 to 5 sleeps.
  The script now subtracts 0.25 ms for each sleep beyond the usual 8.
