# A retried child got a setpoint or an amount from an expired reading

- **Found by:** the model tester for rules.
- **How it showed:** `set_output(output - excess)` got the committed 850 in place of 555, and so raised a plant's output. `shed(line, abs(excess))` got 500 at a present 5.
  A stored order for 500 MW was executed at a present excess of 5.
- **Cause:** An argument that shared a column with a debit was assumed to move only with that debit. If its direction was unknown, the total of its siblings decided.
- **Fix:** `txn/value_graph` numbers the values of a trace, so that it can prove that two of them are functions of the same one. Invariant: after its readings have expired, a debited
  argument keeps its committed value only if it and the debit are functions of one value and the present debit is larger, or if the child adds a multiple of it and the present one is larger.
  Without such a proof, the child gets the present value if the committed debit covers it, and otherwise aborts with `stale_reading`. An order is not executed while the recheck would store a smaller amount.
- **Rejected:** Always aborting unless both calls are equal: a noisy amount would never be retried.
- **Replaced:** The case `RereadAmount` required the committed value of a second query, which may be another sensor's. It now has a child that adds it, and `RereadValueThatIsOnlyStored` requires the abort.
  The former input of `OnlyTheDebitedArgumentKeepsItsCommittedValue` has a test again. That forbids the expired value, but requires an abort in place of the present value, which as a setpoint would exceed the debit.
- **Stored setpoints:** An order for `900 - excess` was executed after the excess had shrunk, because the present value was larger (`rules_retry_executes_expired_stored_setpoint`). A stored value that falls while
  a reading rises must now be unchanged, unless something adds it to a column. So an order for `50 - hz` that is only stored is not retried either while the frequency differs.
- **Regressions of the fix,** found by the model tester for storage: a share of the debit, or an amount that an `IF` assigns, had no proof and was never retried (`rules_retry_rejects_divided_amount`).
  A branch now yields a `CASE` node, and a multiple of the addend is an amount. It also showed that a debit of `abs(deviation)` hid a reversal (`rules_retry_sends_reversed_setpoint`), so the debit must be monotonic,
  or both values must be on the same side of its zero.
- **Still open:** A term of a debited sum has no proof, so a child that only stores it waits while its reading is larger (`rules_retry_rejects_unproven_call`).
- **Still open** (`rules_retry_executes_rising_stored_setpoint`): A stored setpoint `output - 100` has the same code as a stored amount `flow - 100`, whose retry `rules_retry_rejects_integer_measurement` requires. It is executed while the present value is higher.
- **Tests:** `engine.*RetriedCallTest.*`, `engine.*RetryTest.OnlyTheDebitedArgument*`; scripts `rules_retry_sends_expired_setpoint`, `rules_retry_sends_expired_magnitude`.
- **Cost:** Availability. A child without a proof is not retried while the overload is larger than at the commit, and one that reads an order is not retried while it is smaller.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
