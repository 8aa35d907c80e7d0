# A clock correction dropped a block's lock unnoticed

- **Found by:** the model tester for histories.
- **How it showed:** A statement returned 1,100, although every committed state has 1,000.
- **Cause:** The lock expired by the monotonic clock before its transaction did, and no revocation was recorded.
- **Fix:** An expiry is a revocation. That is kept until home ends the reader, or for the longest timeout, whatever the wall clock does.
- **Rejected:** Requiring that the holder exists is insufficient, because the next statement creates it again.
- **Tests:** `engine.LockLifetimeTest.LockThatAClockCorrectionEndsEarlyFailsTheNextStatement`; script `history_clock_correction_drops_block_lock`.
- **Cost:** Such a block aborts with `conflict`.
