# `EXPLAIN` in a block took locks

- **Found by:** the model tester for SQL.
- **How it showed:** psycopg's default block held a shared lock after `EXPLAIN CALL`, which delayed one update, and a more
  critical one aborted the block.
- **Cause:** An interactive transaction locks and validates every read.
- **Fix:** A session runs `EXPLAIN` as a transaction of its own, like `COPY TO`. A node rejects it in an interactive transaction.
- **Rejected:** Unlocked reads inside the block would use its first snapshot, which expires after a second.
- **Tests:** `interfaces.driver_values`, `ExplainBlockTest`. `tests/repro/sql_explain_in_block_takes_locks.py`.
- **Cost:** It does not see the block's writes. A user of a client library, or of an old gateway, sends it outside the
  transaction.
