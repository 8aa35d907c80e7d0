# A sample used the old setting after its update was acknowledged

- **Found by:** the model tester for signals.
- **How it showed:** At a site with three shards, about 60% of the samples that followed a raised pickup tripped on the old one.
- **Cause:** Home answered the client before the row's shard had the decision.
- **Fix:** If a client's transaction writes a table that a rule looks up, or retires a sensor, at another shard, its answer waits for that shard's acknowledgement of the
  commit, or for the deadline. A new leader does not know what an inherited attempt wrote, so it holds those answers whenever a rule has a lookup.
- **Failed attempts and rejected fixes:** Holding the sample lost 13 to 20% of trips in [an earlier attempt](rules_fast_sensor_starves_writer.md). If the row's shard is
  cut off, the deadline forces the answer, and the lag remains.
- **Tests:** `engine.ShardedInputTest.EachLookupEqualsTheLatestAcknowledgedWrite`, with 30 failovers, and `SettingsWriterIsAnsweredByItsDeadlineIfTheRowsSiteIsLost`;
  script `signals_setting_lags_at_other_shard`.
- **Cost:** Such an answer takes a round trip, a log write and the 16 ms for which acknowledgements are batched. Other clients' writes at other shards have their keys
  scanned once.
