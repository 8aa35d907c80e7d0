# A sole replica served without the end of its log

- **Found by:** the model tester for storage. The manual listed the corrupt last frame as a limit.
- **How it showed:** With a zeroed first sector in the newest segment it served 270 of 300 acknowledged rows. Missing or
  truncated segments and a corrupt last frame also passed.
- **Cause:** Nothing outside a segment said that it existed or where it ended.
- **Fix:** A sole replica stores the end of its log in `LOG_END` before it acknowledges a frame, and refuses a log that
  ends earlier.
- **Rejected or failed:** A checksummed header for spares covers neither a missing file nor the last frame. Writing
  `LOG_END` lazily leaves the last commits before a crash unprotected.
- **Tests:** `storage.SoleReplicaTest`; script `storage_silent_log_loss`. `LogTest.DropsATornTailWithoutAWarning`
  corrupted an acknowledged frame; it now also puts back the `LOG_END` that a torn write leaves.
- **Cost:** A sole replica syncs twice for each group commit, on the log thread instead of io_uring. Shards of 3 or 5
  replicas are unchanged. A directory has this protection from its first write in format 4.
