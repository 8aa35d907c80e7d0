# A retried child acted on an expired reading

- **Found by:** the model tester for the last retry fixes.
- **How it showed:** A tap stepped down at 360 kV, by a reading of 430 kV that had expired.
- **Cause:** f1fa6bd gives a child its committed arguments if the recheck's updates differ from the committed ones,
  and a stored time always differs.
- **Fix:** Timestamps are left out of that comparison.
- **Tests:** `engine.RetryTest.UpdatedTimestampDoesNotKeepAnExpiredArgument`; script
  `rules_retry_acts_on_expired_reading`.
- **Cost:** It left the bug for any other value, and passed a child a timestamp that never committed.
  [retried-arguments.md](retried-arguments.md) has replaced it.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
