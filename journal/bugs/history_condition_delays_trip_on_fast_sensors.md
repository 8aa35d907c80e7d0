# A trip on fast sensors read the row of its condition first

- **Found by:** the model tester for locks and speculation. It was a regression of the fix of `history_wrong_prediction_aborts_block`.
- **How it showed:** 5 of 5 trips missed a deadline that 58365e87 meets.
- **Cause:** A program that needs timestamp locks confirmed its predictions before it took them, whatever time was left.
- **Fix:** It confirms them only if the time suffices, by the estimate of `history_minor_block_defeats_predicted_trip`. Otherwise it locks the rows of the predicted branch.
- **Tests:** `engine.ConfirmationTimeTest.RemoteConditionCostsATripOnFastSensorsNoRead`; script `history_condition_delays_trip_on_fast_sensors`.
- **Cost:** With a long deadline, the trip still takes one more round trip than in 58365e87. With a short one, a wrong prediction can abort less critical work.
