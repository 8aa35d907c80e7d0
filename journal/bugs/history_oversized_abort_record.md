# An abort's readings killed a site's leaders, or were never answered

- **Found by:** the model testers for the commit protocol, the rules, the clients and stress.
- **How it showed:** A procedure read over 3 MiB of readings with `is_reachable` while a site was down. The leader
  failed the assertion on the size of an entry, and so did its successor. With all sites up and over 4 MiB, the client
  got no answer.
- **Cause:** A run that exceeded the limit on its readings kept all of them, and only a commit had a size check. The
  transport drops a message over 4 MiB.
- **Fix:** An abort reports at most 512 KiB of encoded readings, those that expire first (`txn/outcome_limits.cpp`).
  Static assertions there relate the limits of an outcome to `site::kMaxRecordBytes`. The audit of the other records
  found two more without a bound, which no test reaches: the column names in an event's samples now have one, and a
  lazy record seals a full entry.
- **Rejected:** An assertion in the transport, which would turn any size that the audit missed into a crash.
- **Tests:** `engine.EncodedSizeTest.AbortWithTooManyReadings*`; scripts `history_oversized_abort_record`,
  `rules_wide_check_with_lost_site_crash`, `client_skipped_site_crashes_leaders`, `stress_skipped_site_abort_crash`,
  `client_oversized_answer_dropped`, `stress_oversized_abort_unanswered`.
- **Cost:** An abort omits its readings beyond 512 KiB.
