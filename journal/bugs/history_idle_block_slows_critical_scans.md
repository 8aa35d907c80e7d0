# An idle minor block made critical scans miss their deadlines

- **Found by:** the model tester who verified the fix of `history_unrelated_delete_conflict`, which caused it.
- **How it showed:** A block of criticality 0 held one lock while 100,000 rows passed through a queue table. Then 427
  and 456 of 500 trips that looked into the empty queue missed their 150 ms.
- **Cause:** The leader kept the deleted rows of all tables for any lock holder, and every scan visited them.
- **Fix:** Deleted rows are freed whatever locks exist. The leader records each delete's key and timestamp in a separate
  index, which only the validation of a read older than a freed delete consults. If the index may be incomplete for that
  read, any freed delete is a conflict. All 500 trips commit.
- **Rejected:** Keeping only the rows that a lock covers, because a block that has read the queue would still slow its
  scans.
- **Tests:** `engine.FalseAbortTest.DeletedRowsAreFreedDuringTheBlock`, which replaces a test that required the rows to
  remain; `FreedDeleteOfAReadRowRestartsAWriter`; `participant.DeleteRetentionTest.*`; script
  `history_idle_block_slows_critical_scans`.
- **Cost:** One tree insertion and removal for each delete at the leader, not measured. For a read with a row limit, a
  freed delete anywhere in its key range is a conflict.
