# A retry tripped a line after an operator had blocked the scheme

- **Found by:** the model tester for the retry fixes.
- **How it showed:** The action counted its run in the row that had `is_blocked`. Its retry ignored a later `is_blocked = true`.
- **Cause:** A recheck saw each row that its root had written as a whole in its former state. It also skipped every guard on such a row.
- **Fix:** It reads the present row, and undoes only the columns that the root changed. Guards are skipped by column.
- **Failed attempt:** Keeping every later value, less the root's addition. Two firings that drew numbers from one counter then drew the same, and a sibling's
  write cancelled the retry. Scripts: `rules_retry_takes_later_firings_feeder`, `rules_retry_collides_with_later_order`, `rules_retry_sheds_refilled_reserve`, `rules_sibling_write_cancels_retry`.
- **Second fix,** after the model tester of that one showed a block in an inserted row and in a column that the root had assigned: the data flow of the root tells a column that
  it only tests from a number that it has taken. The first shows a later value, unless the code of a sibling that may have written assigns that constant or a time, or adds to the column. At first only constants counted, and a row that the root had deleted was missed
  (`rules_sibling_computed_write_cancels_retry`, `rules_retry_ignores_block_of_deleted_row`). A root that overwrites a
  guarded value now reads it, so that its recheck can evaluate the guard.
- **Third fix,** after the model tester for rules showed that any value counted as a sibling's if that added to the column or assigned a time (`rules_retry_ignores_block_of_counted_column`).
  Invariant: a later value is hidden only if the siblings' code, with their logged arguments, yields that value from the committed one and a clock
  during the episode. Every other value is visible to the recheck, so a sibling that adds a value which it reads from a table now stops the retry (`rules_retry_rejects_unproven_call sibling`, open).
  At first only a constant addend was recognized, so `greatest(pending - 1, 0)` stopped it too (`rules_sibling_expression_cancels_retry`, by the model tester for storage). The expression is now evaluated,
  and doubles may differ by rounding (`rules_sibling_float_sum_cancels_retry`).
- **Fourth fix** (`rules_retry_ignores_block_of_parents_counter`): a counter that the root increments by a constant hid a block too. If no argument, choice of call or other table's write depends on it,
  the recheck sees its present value less that increment. That can only stop a retry, never change its call. Other numbers that the root has taken still hide a block, for the reason of the failed attempt above
  (`rules_retry_ignores_block_of_debited_reserve`, open). So does a counter that is set exactly to its limit, which later firings would do too (`rules_retry_miscounts_parents_counter limit`, open).
- **Limit:** Rows do not record their writer. An operator's block is missed if a sibling could have written that very value, and another transaction's harmless change of a tested column stops the retry like a block.
- **Tests:** `engine.*RetryTest.RecheckSeesLaterWrites*`, `RecheckEvaluatesAGuard*`, `SiblingThatOverwrites*`; `engine.Blocks/RetriedCallTest.*`; scripts `rules_retry_ignores_operator_block`, `rules_retry_ignores_block_of_inserted_row`, `rules_retry_ignores_deleted_scheme`.
- **Cost:** One more round trip for a recheck whose root updated a row of another site, and for a root that triggers and overwrites a value that it guards.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
