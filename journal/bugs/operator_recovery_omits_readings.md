# After a recovery, a sum omitted the site's sensors

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Checks summed 200 of 300 MW, and shed load.
- **Cause:** A recovery loaded only durable rows, so a scan found no sensor instead of an expired one.
- **Fix:** Each sensor's last sample is loaded as a released one, from a replica or from a backup of format 4. The report warns if
  the source has none.
- **Rejected:** Loading the samples as fresh, because the lost site may have had newer ones. Raising their expiry events at once,
  which would fire every loss-of-signal rule before the feeds can connect.
- **Tests:** `engine.All/ContinuationTest.SumFailsUntilEverySensorHasReported/*`; script `operator_recovery_omits_readings`.
- **Cost:** A backup also reads every reading table once. A sensor that was deleted after the source must be deleted again. One
  that first reported after the source is still omitted until it reports.
