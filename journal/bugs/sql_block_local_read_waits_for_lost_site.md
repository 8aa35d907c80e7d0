# A block's read of a healthy site waited for a lost one

- **Found by:** The model tester of the fix of [half a commit](sql_block_statement_sees_half_a_commit.md), whose
  regression it was
- **How it showed:** After a site that the block had read was lost, its next read of another site took 29 s and then
  failed with `deadline_missed`.
- **Cause:** The check of the locks did not ask whether their site is reachable, as a read does.
- **Fix:** It asks, so the statement fails at once with `site_unreachable`. Such a block could not commit either.
- **Rejected:** Answering without the check, because the lost site may only be cut off from home and have committed a
  change.
- **Tests:** `LostLockTest.StatementFailsAtOnceIfASiteWithItsLocksIsUnreachable`, and
  `tests/repro/sql_block_local_read_waits_for_lost_site.py`.
- **Cost:** None beyond that of the first fix.
