# Range locks stalled a site for seconds

- **Found by:** the model testers for the commit protocol and stress.
- **How it showed:** Three queries of 4,000 ranges each, in one block, stopped a site for 28 s.
- **Cause:** Each lock and each vote scanned all range locks, and one task took all locks of a request. A range
  without rows cost nothing in a step.
- **Fix:** Only a holder's first 32 single keys are in the shared index. Its other locks are ordered disjoint ranges,
  which cost another request one lookup. Locks, and ranges without rows, count toward a step.
- **Rejected:** Lock escalation, which would block unrelated rows.
- **Tests:** `participant.ManyLocks.*`; scripts `history_range_locks_stall_site`, `stress_range_locks_stall_site`.
- **Cost:** A vote examines each holder that has a range or over 32 locks.
