# A condition on a missing row kept its wrong prediction

- **Found by:** the model tester for locks and speculation.
- **How it showed:** 5 of 5 local trips were refused because a site of the untaken branch was lost.
- **Cause:** The confirming run recorded that the row is missing, but a prediction looked only at the cell's own entry. The next attempt took the same branch as a confirmed one.
- **Fix:** Every cell of a row that is recorded as missing is predicted to be NULL, until a cell of it has a value again.
- **Failed attempt:** Recording NULL for the cells of the resolved value missed a `SELECT`, which creates no cells for a missing row.
- **Tests:** `engine.PredictionRepairTest.DeletedRowEndsThePredictionOfItsCell` and `RowThatHomeHasNeverSeenSelectsNoBranch`; script `history_deleted_row_keeps_wrong_prediction`.
- **Cost:** A second hash lookup for each cell, once a leader has met a missing row.
