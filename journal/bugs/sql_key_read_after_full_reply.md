# A key read failed if a range had just filled the reply

- **Found by:** the model tester for SQL
- **How it showed:** 4 of about 4,000 very large statements failed with "a read of site N exceeds 20000 rows". With a
  range and one key at a remote site, 20,000 rows in the range failed, while 19,999 and 20,001 passed.
- **Cause:** A range that overflows a reply ends it, and the next reply has new limits. A single row could not do
  that, so it failed the transaction.
- **Fix:** Such a row is the last of its reply.
- **Tests:** `LargeReadTest.KeyIsReadAfterARangeThatFillsTheReply`; script `sql_key_read_after_full_reply`.
- **Cost:** A reply can exceed 2 MiB by one row. Key reads at a site are now bounded by the 32 MiB of a transaction.
