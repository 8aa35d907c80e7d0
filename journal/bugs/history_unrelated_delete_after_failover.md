# An unrelated delete aborted an old block after a failover or many deletes

- **Found by:** the model that fixed `history_unrelated_delete_conflict`, by reading.
- **How it showed:** A block that inserted a row aborted with `conflict` if rows of another table were deleted and the site's leader changed, or
  if 150,000 were deleted. Each of two runs showed one of the two cases.
- **Cause:** Only a leader records deleted keys, and at most 131,072. Without that record, a validation knew only the newest freed delete of the site.
- **Fix:** Every replica summarizes the deletes that it frees as about 4,096 key intervals, each within one table and with its newest timestamp.
  A validation that the leader's record does not cover looks its ranges up there.
- **Tests:** `engine.FalseAbortTest.*AfterAFailover`, `state.FreedDeletesTest.*`; script `history_unrelated_delete_after_failover`.
- **Cost:** One B-tree operation for each freed row on every replica. A false conflict remains in those two cases for a key range that has rows and lies between
  deleted keys of its own table, or shares its first 64 bytes with one. It also remains if the new leader loaded a checkpoint from after the
  block's read, because a checkpoint has no deletes. The script `history_delete_around_range_conflict` shows what remains.
- **Later:** A validation says whether its read found a row, and ignores the freed deletes if not. Such a row was inserted after the read and deleted before the
  validation's timestamp, so the range is empty at both. That covers every `INSERT`
  (`engine.FalseAbortTest.DeletesAroundAMissingKeyDoNotAbortABlockAfterAFailover`; script `history_delete_between_keys_conflict`), and costs a byte for each read.
- **Later still:** It has the read's row count instead. Every row that a validation finds unchanged was among those read, so an equal count shows that none was freed
  (`DeletesAroundARangeWithRowsDoNotAbortABlockAfterAFailover`; script `history_delete_around_range_conflict`). That fails for a read that filled its `LIMIT`, where a later row
  replaces a freed one, and for readings, whose filters omit rows. Those still use the intervals (`history_delete_around_limit_conflict`).
