# After one backward clock step, every rolling restart expired the readings

- **Found by:** the model tester for the core.
- **How it showed:** A reading with `valid_for` of one hour had "expired with a restart of its site" when a freshly
  restarted follower took over.
- **Cause:** A restarted replica adopted the logged step offset only after 500 ms, in case it was about to measure that
  step itself. Until then it counted as having missed a step.
- **Fix:** It adopts the offset as soon as it first follows a leader.
- **Tests:** `engine.MissedStepTest.ReadingSurvivesARollingRestartAfterAnEarlierStep`; script
  `rules_rolling_restart_expires_readings`.
- **Cost:** A step during the moment in which a replica catches up can be counted twice, which expires readings early.
