# A leader that was paused across a clock step used an expired reading

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** In the simulator, a reading with `valid_for` of 3 s was read 3.2 s after it was sampled.
- **Cause:** The replica saw neither the forward step nor its correction, which no leader had logged, so it trusted an
  expiry of the time in between.
- **Fix:** Before it serves, a leader compares the logged forward steps with those that it measured. If it missed one,
  it expires the site's readings, as after a restart.
- **Rejected or failed:** Treating every pause as a restart would expire readings without any step.
- **Tests:** `engine.MissedStepTest.ReadingExpiresIfTheNextLeaderWasPausedAcrossAStepAndItsCorrection`.
- **Cost:** One more log entry in that failover.
