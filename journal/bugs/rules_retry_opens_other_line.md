# A retry opened the breaker of another line

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** A check selected another line at its retry, and that line's breaker took the key of the failed one.
- **Cause:** Key matching ignored every argument that all calls shared, including one that named the target.
- **Fix:** It ignores only shared times, intervals and floating-point values.
- **Tests:** `engine.LastingOverloadTest.RetryDoesNotChangeATargetThatAllCallsShare`; script `rules_retry_opens_other_line`.
- **Cost:** As in the release, a shared integer or text that changes with each sample needs an `idempotency_key`. Without one, the failure is reported and not retried.
