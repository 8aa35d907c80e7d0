# Eviction left recent outcomes unknown for good

- **Found by:** the model tester for histories.
- **How it showed:** Once the record of a write with a 60 s timeout was evicted, every id without a record was
  `not_retained` until that deadline. A storm of firings also evicted the few outcomes that clients had yet to
  resolve.
- **Cause:** The site kept only the latest deadline among the evicted ids.
- **Fix:** Evicting a client's record keeps its id, status, reason and timestamp, in a sixteenth of
  `outcome_retention_bytes`. Firings do not displace those. An entry whose deadline is after the decision of the
  last evicted record stays, so the bound never passes the retained records.
- **Rejected:** A map by deadline, like the tombstones: its eviction depends on its size, which a snapshot that is
  written in steps does not preserve.
- **Tests:** `engine.OutcomeLookupTest.EvictedLongTimeoutDoesNotHideLaterIds`, `StatusOutlastsTheRecord`; script
  `history_recent_outcome_not_retained`.
- **Cost:** That memory, plus 32 bytes for each evicted write whose deadline has not been passed. Every replica
  decodes each client's outcome that it evicts.
