# Of two failed stages of an overload, only one was retried

- **Found by:** the model tester of the retry fixes.
- **How it showed:** A check committed two stages, one in each hold-off, while the breakers' site was cut off. One of the two trips was never retried.
- **Cause:** A [renewal](rules_hold_off_cancels_retry.md) suspended the failed children of only one root, and any later child of the same procedure replaced them.
- **Fix:** The episode has a queue of such roots, which take turns. A later child replaces a failed one only if it also has the same target: the arguments that depend
  on no reading, no clock and no value that the root changes. A resumed recheck fires a child only for that target.
- **Found in the fix** by its model tester: `transaction_id()` counted as a target, so each hold-off of an outage shed after the repair (`rules_renewals_multiply_trip`), and the key of a
  marked row did not (`rules_renewals_drop_trip_from_table`).
- **Rejected:** Comparing all arguments. Each hold-off would add a child with another amount, and all would shed after the repair.
- **Tests:** `engine.CommandTest.*`; script `rules_renewals_drop_one_of_two_trips`.
- **Cost:** 8 bytes for each child in a plan. The queue drops its first roots beyond 256 KiB.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
