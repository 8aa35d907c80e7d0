# A restored commit was reported as aborted if the old cluster's clocks had been ahead

- **Found by:** The model tester for the operator's tools.
- **How it showed:** After a correction of 8 hours, a backup and a restore, `get_outcome` answered `no_effect` for a transaction whose row was restored.
  A timer rule skipped the period of the restore.
- **Cause:** Ids and timestamps lead Unix time after a backward step. The site limited the backup's timestamp to its own clock, and used it for both purposes.
- **Fix:** A backup stores the greatest steady time and site time of its snapshot. The first, without a limit, bounds the ids that get `not_retained`. The
  second gives the timers' period. A backup of version 1 uses its timestamp for both.
- **Invariant:** An id in the backup has a deadline of at most that steady time plus the longest timeout.
- **Tests:** `LostHistoryTest.RestoredSiteDoesNotDenyATransactionOfAClusterWhoseClocksWereAhead`; the script of this name, also with `timer`.
- **Cost:** Two fields in the header. For as long as the old ids led, another client's lookup of an unknown id gets `not_retained` instead of `no_effect`.
