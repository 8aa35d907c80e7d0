# The SQL lookup had no row for a transaction that then committed

- **Found by:** the model tester for the gateway.
- **How it showed:** After 08007, the lookup by id in `firmdb_transactions` returned no row, as for a transaction
  that never arrived. A retry applied the write twice.
- **Cause:** It looked only at the recorded outcomes.
- **Fix:** The id's home returns the row that `get_outcome` would: `in_progress`, `not_retained` or `no_effect`.
  Such a reply waits for a log entry, which confirms the leadership and moves the horizon past the deadline.
- **Tests:** `engine.OutcomeLookupTest.OpenTransactionIsInProgress`,
  `TransactionThatNeverArrivedHasNoEffectAfterItsDeadline`; script `gateway_lookup_misses_undecided_commit`.
- **Cost:** A lookup of an id without a record takes a log write, and returns a row that a scan does not have.
