# A retried child exceeded its parent's debit, or tripped a line by an expired reading

- **Found by:** the model tester of the retry fixes.
- **How it showed:** 750 MW were shed against a debit of 55, when the rule passed the excess and a number of blocks separately. Line 3 opened instead of
  line 5, because its number had grown by as much as the debit.
- **Cause:** [The selection of arguments](retried-arguments.md) inferred their meaning from their values: whether one equalled a written value, or moved like a debit.
  Each correction of that inference moved the error to another coincidence.
- **Fix:** `txn/data_flow` traces from which columns, clocks and branches each written cell and each argument derives, from the rule's expressions on. It does the same for
  the child and its descendants. That alone decides whether an argument is an amount or part of an order ([rules](../../docs/rules.md#episodes-and-repeat)). Values only tell which amount is smaller,
  and whether the recheck confirms an order. A target, such as a line or a site, is never replaced by its committed value. The matching by value is deleted.
- **Regressions of the fix,** found by its model tester: siblings' debits decided a child's amount; two queries of one reading were unrelated; `line + 100` counted as measured, a copied `bigint` did not, and a compared
  amount was a key; a queried line was never retried; an order's passed amount ignored a smaller reading. The trace now has the direction in which a value follows each column, so an amount is compared by its own change.
  Scripts: `rules_retry_compares_siblings_debits`, `rules_retry_misses_debit_of_reread_value`, `rules_retry_misjudges_queried_line`, `rules_retry_rejects_integer_measurement`,
  `rules_retry_takes_compared_amount_for_key`, `rules_retry_freezes_undebited_argument`, `rules_retry_passes_expired_amount_of_order`.
- **Rejected:**
  - Only the committed call, while a recheck repeats it: a noisy amount would never be retried.
  - Waiting while the present amount is below the debit: an overload that stays just below its first sample would never be relieved. The child sheds less than was debited instead.
  - Keeping everything that the parent has stored: a logged line would be tripped by an expired reading, or never.
- **Limit:** No code distinguishes a log from an order that nothing reads. A stored value that is neither added nor read counts as a log once its reading has expired. An argument
  from the debited column follows the debit like a setpoint, also if it means something else. Whether an order's copy of a reading is a measurement or an identifier follows from its type and use, which can mislead.
- **Replaced:** `rules_retried_child_changes_site` required shedding at the debited site while the samples selected another. The recheck has then not tested that site's blocks.
  The script now requires that no site sheds until a sample selects the debited one again.
- **Tests:** `engine.*RetriedCallTest.*`; `engine.*GeneratedRetryTest`, which requires the exact amount; script `rules_retry_misjudges_debited_argument`.
- **Cost:** Each recheck traces its procedure and each retried one, up to 30,000 expressions each. A child waits for good while the readings select another row than its parent has debited.
- **Later fix:** [rules_retry_sends_expired_setpoint.md](rules_retry_sends_expired_setpoint.md) replaced the comparison of amounts.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
