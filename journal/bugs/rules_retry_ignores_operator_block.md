# A retry tripped a line after an operator had blocked the scheme

- **Found by:** the model tester for the retry fixes.
- **How it showed:** The action counted its run in the row that had `is_blocked`. Its retry ignored a later `is_blocked = true`.
- **Cause:** A recheck saw each row that its root had written as a whole in its former state. It also skipped every guard on such a row.
- **Fix:** It reads the present row, and undoes only the columns that the root changed. A later value in such a column stays, less the root's
  addition, unless a child of the root assigns that column: a sibling that marks the order as done must not cancel the retry. Guards are skipped by column.
- **Limit:** A row that the root inserted is hidden as a whole, so only the child sees a later change of it.
- **Tests:** `engine.*RetryTest.RecheckSeesLaterWrites*`, `RecheckEvaluatesAGuard*`, `SiblingThatOverwrites*`; script `rules_retry_ignores_operator_block`.
- **Cost:** One more round trip for a recheck whose root updated a row of another site.
