# A recovery repeated a timer rule

- **Found by:** the model tester for the operator's tools.
- **How it showed:** A yearly action was applied twice.
- **Cause:** The successor had no timer episodes.
- **Fix:** The admission counts each timer rule as fired in the current period, and the report says so.
- **Rejected:** The replica's firing times, because no source proves that it has the last firing.
- **Tests:** `engine.Seeds/RandomContinuationTest.*`; script `operator_recovery_repeats_timer`.
- **Cost:** A period that began during the outage is skipped.
