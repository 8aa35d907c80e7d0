# A decimal constant stopped the retries of a failed child

- **Found by:** The model tester of the last fixes of retries, whose regression it was
- **How it showed:** With the debit `v_mw * 1.1`, every retry aborted while the overload grew. A sibling that
  subtracted `p_mw * 0.5` cancelled the retry.
- **Cause:** A numeric constant is text in a `Value`, so the value graph found no sign for it and evaluated no numeric
  operator.
- **Fix:** Its node has the nearest double for the sign, and its digits for an exact evaluation.
- **Rejected:** Evaluating numerics as doubles, which rounds a half differently.
- **Tests:** The cases `LargerDebitWithDecimalFactor` and `DecimalFactorOfSibling` of `retried_call_test.cpp`; the
  scripts `rules_retry_rejects_unproven_debit` and `rules_sibling_decimal_cancels_retry`.
- **Cost:** None measured. A debit with a `CASE` or a dead band still has no proof, which
  `rules_retry_rejects_capped_debit` shows as an expected failure. Before the proof was required, those were retried,
  but a setpoint could be sent from an expired reading.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
