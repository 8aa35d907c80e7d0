# A retried child acted on an expired reading

- **Found by:** the model tester for the last retry fixes.
- **How it showed:** A tap stepped down at 360 kV, by a reading of 430 kV that had expired.
- **Cause:** f1fa6bd gives a child its committed arguments if the recheck's updates differ from the committed ones,
  and a stored time always differs.
- **Fix:** Timestamps are left out of that comparison.
- **Tests:** `engine.RetryTest.UpdatedTimestampDoesNotKeepAnExpiredArgument`; script
  `rules_retry_acts_on_expired_reading`.
- **Cost:** Still open for any other value that differs (`rules_retry_keeps_expired_argument`). Undoing f1fa6bd would
  bring back a child that sheds 750 MW against a debit of 50. A complete fix must know which arguments derive from
  readings.
