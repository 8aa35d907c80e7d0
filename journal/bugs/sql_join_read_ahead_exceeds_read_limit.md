# A join's read-ahead exceeded the read limit

- **Found by:** the model tester for SQL.
- **How it showed:** 1,500 keys of a table on 4 shards failed with "reads exceed 33554432 bytes".
- **Cause:** Each shard could have six windows of 2 MiB, without a total.
- **Fix:** A window is requested only while the transaction's bytes, with 2 MiB for each pending range, stay within 24 MiB. It
  waits for the pending ones if they decide, and otherwise its keys are read one by one.
- **Rejected:** A fixed number of windows for each shard would waste the budget if the keys are at one site.
- **Tests:** `ReadAheadTest`. `tests/repro/sql_join_read_ahead_exceeds_read_limit.py`.
- **Cost:** Beyond 12 shards, the first windows take a second round trip. A join that needed 24 to 32 MiB of windows and over
  4,096 keys now fails.
