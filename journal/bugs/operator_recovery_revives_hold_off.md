# A replica's hold-offs lost their correction for clock steps

- **Found by:** the model tester for the operator's tools.
- **How it showed:** An ended hold-off of 1 s returned for 8 hours.
- **Cause:** The source passed the raw rows.
- **Fix:** It converts them as a scan does. The times of pending firings are converted too.
- **Tests:** `engine.SteppedSiteRecoveryTest.EndedHoldOffStaysEnded`; script `operator_recovery_revives_hold_off`.
- **Cost:** None.
