# The sweep missed the episodes of disabled rules and of missing data

- **Found by:** the model tester for the core, in [the sweep of abandoned episodes](memory_minor_episodes_refuse_trip.md).
- **How it showed:** Episodes of silent sensors kept a trip refused with `limit_exceeded` after their rules were disabled, or if each sensor's last sample had a NaN.
- **Cause:** The sweep knew only dropped rules, and measured a silence only from a stored sample with data.
- **Fix:** It ends an episode of a disabled or disarmed rule once the sensor's data has expired, and measures a silence from the last data, as ingest does. A sample that arrived at that moment would end the same episodes.
- **Tests:** `engine.MemoryLimitTest.EpisodesOfDisabledRulesAndMissingDataAreFreed`; script `memory_disabled_rules_refuse_trip`.
- **Cost:** While the budget's warning shows, a rule that is enabled again can fire for a sensor that was silent meanwhile, as it would for one that reported.
