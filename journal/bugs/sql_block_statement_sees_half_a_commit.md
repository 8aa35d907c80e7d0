# A statement in a block returned half of a commit

- **Found by:** The model tester for SQL and clients
- **How it showed:** Three rows always add up to 300. After a handover or a failover at a site that a block had read,
  a `SELECT sum` in it returned 200. Only `COMMIT` failed, and psycopg2 and pandas end a read with `ROLLBACK`. 825fe29
  has it too.
- **Cause:** A block's reads have different timestamps, and only its locks kept them current until the commit
  validated them. A new leader has no locks and tells nobody. The test of the fix showed a second way: the notice of a
  preemption can be lost, and the site then granted the same reader new locks.
- **Fix:** A leader remembers the readers whose locks it took away, and rejects their later reads. Each locked read
  records the term that granted it. Before a statement's result or error leaves, every site whose last read is older
  than the block's latest confirms at that timestamp that it has the locks (`site::LockCheck`), and validates the rows
  of earlier terms. A row is then current at that timestamp, because its writer would have had to take the lock, or to
  commit above the timestamp.
- **Rejected:** Validating all reads after each statement needs no terms, but is quadratic in the length of a block.
  Comparing terms alone misses the lost notice.
- **Tests:** `LostLockTest` (four of its five cases failed before the fix; the fifth shows that a block survives a
  failover), and `tests/repro/sql_block_statement_sees_half_a_commit.py`.
- **Cost:** One more round trip for each statement that reads further rows in a block that has read several sites, and
  that statement now waits for those sites. `ReadReply`, `Validate` and `Validated` have new fields.
