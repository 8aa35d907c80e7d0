# An early child that waited for a reading reported a missed deadline

- **Found by:** the model tester who verified the fix for early children.
- **How it showed:** A child that waited for an expired reading until its control point was `refused` with `deadline_missed`, and did not name the sensor.
- **Cause:** That fix repeated the failure although no time was left.
- **Fix:** A failure at or after the control point is not repeated.
- **Tests:** `engine.EarlyChildTest.WaitForAReading*`; script `rules_early_child_misreports_stale_reading`.
- **Cost:** None.
