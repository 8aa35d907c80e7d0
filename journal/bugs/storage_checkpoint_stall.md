# A checkpoint scanned all free row slots in one step

- **Found by:** the model tester for storage.
- **How it showed:** After a table of 4,000,000 rows was dropped, each checkpoint blocked the shard's thread for 13 to 103 ms.
- **Cause:** A chunk ended only when it had 56 KiB, and a free slot or a deleted row adds no bytes.
- **Fix:** A chunk also ends after 16,384 slots. It may then be empty.
- **Tests:** `state.SnapshotChunkSize.EmptyRowSlotsAreScannedInSteps`; script `storage_checkpoint_stall`.
- **Cost:** Such a checkpoint takes 3 ms longer for each 16,384 free slots.
- **Still open:** beside 17 other scripts on 32 cores, the script saw stalls of 13 to 17 ms of CPU time. On a quiet host it saw none.
