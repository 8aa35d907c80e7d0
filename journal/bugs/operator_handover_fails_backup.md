# A change of leader failed a backup or an export

- **Found by:** the model tester for the operator's tools and storage.
- **How it showed:** "the scan's timestamp is no longer readable", after a handover at a site that had finished a table.
- **Cause:** Only the leader knew of a scan's 10 s of retention. Its successor kept the snapshot for 1 s.
- **Fix:** A scan logs a `RetentionRecord`, at most once in 10 s. A leader that is elected while it is valid keeps the
  oldest readable snapshot for 10 s.
- **Rejected:** Renewing every 250 ms, which a paused client or a slow consumer of an export cannot do. Retaining 10 s after
  every election, which costs memory without a scan.
- **Tests:** `SnapshotDescriptionTest.NextLeaderRetainsAScannedSnapshotForALimitedTime`; script `operator_handover_fails_backup`.
- **Cost:** One record type. No checkpoint has it, so a leader that has just restored one may still fail the scan.
