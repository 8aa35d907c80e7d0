# An idle reader aborted at its commit

- **Found by:** the model tester for the commit protocol.
- **How it showed:** Two queries, a pause of 2 s and `COMMIT` gave `conflict`, although nobody wrote.
- **Cause:** It validated at its last read's timestamp, which was no longer readable.
- **Fix:** If that timestamp is older than 0.9 s, it takes a new one and validates every read there.
- **Rejected:** Waiting for a site to reject the old timestamp: by then the other sites have released their locks.
- **Tests:** `engine.FalseAbortTest.IdleReader*` and `RecentReaderKeepsItsTimestamp`; script
  `history_idle_reader_conflict`.
- **Cost:** Such a reader aborts if a reading that it used has a newer sample, as a writer does.
