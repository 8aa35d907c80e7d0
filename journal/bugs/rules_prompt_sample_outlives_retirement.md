# A sample that promptly followed a sensor's retirement continued its episode

- **Found by:** the model tester for rules.
- **How it showed:** After a `DELETE` from another site, the new sensor's overload never tripped, and `OLD` was the retired sensor's sample.
- **Cause:** The client was answered before the sensor's shard had the decision.
- **Fix:** That of [the lagging setting](signals_setting_lags_at_other_shard.md).
- **Failed attempts and rejected fixes:** Holding the sample, as there.
- **Tests:** `engine.ShardedInputTest.SampleAfterAnAcknowledgedRetirementIsAFirstSample`; script `rules_prompt_sample_outlives_retirement`.
- **Cost:** The same. If home's leader fails just after the commit and no rule has a lookup, its successor answers at once, so the lag can remain.
