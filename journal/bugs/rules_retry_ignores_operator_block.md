# A retry tripped a line after an operator had blocked the scheme

- **Found by:** the model tester for the retry fixes.
- **How it showed:** The action counted its run in the row that had `is_blocked`. Its retry ignored a later `is_blocked = true`.
- **Cause:** A recheck saw each row that its root had written as a whole in its former state. It also skipped every guard on such a row.
- **Fix:** It reads the present row, and undoes only the columns that the root changed. Guards are skipped by column.
- **Failed attempt:** Keeping every later value, less the root's addition. Two firings that drew numbers from one counter then drew the same, and a sibling's
  write cancelled the retry. Scripts: `rules_retry_takes_later_firings_feeder`, `rules_retry_collides_with_later_order`, `rules_retry_sheds_refilled_reserve`, `rules_sibling_write_cancels_retry`.
- **Still open:** A block is not seen in a row that the root inserted, in a column that it changed, or as a delete (`rules_retry_ignores_block_of_inserted_row`).
- **Tests:** `engine.*RetryTest.RecheckSeesLaterWrites*`, `RecheckEvaluatesAGuard*`, `SiblingThatOverwrites*`; script `rules_retry_ignores_operator_block`.
- **Cost:** One more round trip for a recheck whose root updated a row of another site.
