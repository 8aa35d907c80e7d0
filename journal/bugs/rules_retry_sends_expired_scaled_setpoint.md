# Two more misjudged arguments of a retried child (open)

- **Found by:** The model tester of the last fixes of retries. Both are regressions of 02b09718
- **How it showed:** The parent debits `output` and `percent`, and passes `output * (100 - percent) / 100`: the retry
  sent the expired 400 instead of 711. An amount that an `IF` caps by the debited reserve is never retried while the
  overload grows.
- **Cause:** `ValueGraph::list_factors` takes any product or `least()` with a debited operand for a share of the
  debit. The capped amount is a `CASE` node that contains the debited column, so `search_determinants` omits it.
- **Fix:** None was built. The tester suggests requiring that a scaled argument does not fall with a reading, and
  keeping a `CASE` node as a determinant. The first would also refuse a share whose divisor is a reading.
- **Rejected:** Undoing 02b09718. That brings back four ways in which ordinary procedures lose a retry, and a setpoint
  from an expired reading after an `abs()` debit.
- **Tests:** `rules_retry_sends_expired_scaled_setpoint` and `rules_retry_rejects_amount_capped_by_reserve` are
  expected to fail.
- **Cost:** None.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
