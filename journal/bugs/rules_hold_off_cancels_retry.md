# A hold-off cancelled the retry of a failed child

- **Found by:** the model tester for the last retry fixes.
- **How it showed:** After normal samples for longer than the hold-off, a rule without a condition never retried a
  failed child.
- **Cause:** 4ced356 ends an unsatisfied episode once it is older than the hold-off, and such a rule's episode began
  at its first sample.
- **Fix:** Its episode starts again at each sample until something has written or failed.
- **Tests:** `engine.RetryTest.HoldOffDoesNotCancelTheRetryAfterNormalSamples`; script `rules_hold_off_cancels_retry`.
- **Cost:** One more log record for each sample of such a rule. Still open: if the child fails for longer than the
  hold-off, a check that sees its own mark never fires it again (the script's arguments `order long`).
