# After a recovery, a lasting condition acted again

- **Found by:** the release's verification, which listed it as a limit of the design.
- **How it showed:** A rule that had shed load shed it again at the recovered site's first sample.
- **Cause:** A recovery loaded no episodes, because an outdated one would suppress a trip.
- **Fix:** It loads those that may have written, and lists each. A member that was running at another site counts as a write.
  If the ledgers show that the site ran for over 60 s after the source, it drops and lists them: the engine assumes no
  condition to have held for longer without samples, and a missed trip is worse than a repeated one.
- **Rejected:** Comparing the source with the time of the loss. No shard logs that time, so a repeated command could decide
  otherwise than the first.
- **Tests:** `engine.Seeds/RandomContinuationTest.*`, `engine.ContinuedCluster.EpisodeOfAnOutdatedSourceSuppressesNoAction`.
- **Cost:** If a site shared no commit after an old source, a condition that ended and returned since then does not act until
  it ends again. The report names the rule and the sensor.
