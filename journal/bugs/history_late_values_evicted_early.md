# Late values were evicted long before their outcomes

- **Found by:** the model tester for transaction histories.
- **How it showed:** 28 of 80 commits stayed `result_unavailable`, with a message that promised the values.
- **Cause:** Their ring had an eighth of `outcome_retention_bytes`.
- **Fix:** It has all of it, so values last at least as long as among the outcomes. Once they are gone, the message says so.
- **Rejected:** The reason `not_retained` on a commit would make released clients return an empty result as if it were complete.
  One shared budget would let late values evict a cursor's records.
- **Tests:** `LateResultTest.ValuesLastAsLongAsTheRetentionCoversThem`. `tests/repro/history_late_values_evicted_early.py`.
- **Cost:** A shard with that many late values uses up to 21 MiB more by default.
