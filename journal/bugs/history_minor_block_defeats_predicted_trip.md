# An idle block of criticality 0 made a trip miss its deadline

- **Found by:** the model tester for locks and speculation. It was a regression of the fix of `history_wrong_prediction_aborts_block`.
- **How it showed:** 5 of 5 trips of criticality 15 with a right prediction failed.
- **Cause:** The attempt yielded to the block's lock although the confirmation and a new attempt did not fit before the control point. Only the top class had a test of the time, which allowed for too few rounds.
- **Fix:** At any criticality, an attempt yields only if the time left covers five round trips, twice its reads, and the control lead. Otherwise it takes locks by its rank, as in 58365e87.
- **Tests:** `engine.ConfirmationTimeTest.MinorBlockDefeatsNoTrip`, which tries timeouts from the shortest feasible one up; script `history_minor_block_defeats_predicted_trip`.
- **Cost:** With such a short deadline, a wrong prediction can abort less critical work, or wait for a more critical lock, in a branch that is not taken.
