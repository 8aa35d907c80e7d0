# A restored cluster reported a commit in its backup as having had no effect

- **Found by:** the model tester for the clients.
- **How it showed:** `get_outcome` gave `aborted` / `no_effect` for a write that was in the table, so the documented
  retry applied it twice.
- **Cause:** A new site claimed to know every earlier transaction.
- **Fix:** `firmdb restore` first logs a `RestoreRecord` at each site. An id without a record is `not_retained` if
  its deadline is before the restore, or within 60 s of the backup. The client that created an id knows on which
  side of the restore it did so.
- **Rejected:** The site's creation time: a standby cluster is older than the ids, and in every new cluster the SQL
  lookup would fail for the first minute.
- **Tests:** `engine.LostHistoryTest.RestoredSiteDoesNotDenyEarlierTransactions`; script
  `client_outcome_after_restore`.
- **Cost:** One request and record. Until a minute after the backup, only the creating client gets `no_effect` from
  a restored cluster.
