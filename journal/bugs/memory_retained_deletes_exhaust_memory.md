# Retained deletes with long keys exhausted a leader

- **Found by:** the model tester for rules and the core
- **How it showed:** Beside an idle block, 48,000 deleted rows with 16 KB keys ended a 1 GiB leader.
- **Cause:** The index that the fix of `history_unrelated_delete_conflict` added was bounded only by its count.
- **Fix:** It is also bounded at 16 MiB of keys.
- **Tests:** `DeleteRetentionTest.LongKeysAreBoundedByTheirSize`; script `memory_retained_deletes_exhaust_memory`.
- **Cost:** With keys of over 128 bytes, an old block can get a false conflict after fewer deletes.
