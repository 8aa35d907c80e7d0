# A retried child got arguments for the old parameters of its procedure

- **Found by:** the tester of the retry fixes
- **How it showed:** After DDL had swapped two parameters during an episode, the retry shed 7 kW at feeder 500 instead
  of 500 kW at feeder 7.
- **Cause:** The fix that gives a retried child its committed arguments did not check that the procedure still had the
  parameters which they were bound to.
- **Fix:** The plan keeps a hash of the parameters' names and types. If it differs, the child gets the arguments of
  the recheck.
- **Tests:** `RetryTest.RetriedChildGetsArgumentsForItsPresentParameters`,
  `tests/repro/rules_retry_uses_replaced_signature.py`.
- **Cost:** 8 bytes for each child in a retry plan.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
