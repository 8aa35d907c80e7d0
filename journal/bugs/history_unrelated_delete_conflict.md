# Any delete aborted the open blocks of its site

- **Found by:** the model testers for the commit protocol and stress.
- **How it showed:** A block that inserted a row and stayed open for 2 s aborted with `conflict` while another table
  had deletes.
- **Cause:** Deleted rows were freed after a second. A validation must then assume that they were in every range and
  missing key that was read earlier.
- **Fix:** A leader keeps the keys that were deleted since its oldest lock was taken, up to 131,072 of them, and a
  validation looks its ranges up there. Keeping the rows themselves caused `history_idle_block_slows_critical_scans`.
- **Rejected:** Trusting a lock that was held throughout, because locks are preempted and samples ignore them.
  Retaining the snapshot, which would also keep every sample of up to 60 s.
- **Tests:** `engine.FalseAbortTest.DeleteOfAnotherRowDoesNotAbortABlock` and `DeletedRowsAreFreedDuringTheBlock`;
  scripts `history_unrelated_delete_conflict`, `stress_unrelated_delete_aborts_block`.
- **Cost:** Memory for those keys at the leader. The false conflict remains beyond that
  bound, and after a failover of the site; see `history_unrelated_delete_after_failover.md`.
