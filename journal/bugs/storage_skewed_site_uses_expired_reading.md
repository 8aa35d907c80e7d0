# A site whose clock was behind used expired samples

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** A read committed with a sample of 1.5 s at a site that was 1.5 s behind its neighbors, and with one of 4 s that was
  published after a backward step of 4 s. `valid_for` was 1 s.
- **Cause:** Only the site's clock judged a sample's age.
- **Fix:** A publication carries the publisher's wall clock. If that and a second witness agree that the site is behind, the sample's
  age is measured by theirs. The second witness is the median of the neighbors or, without any, the site's own clock before its step.
  Sensors whose samples show that they share the site's clock keep it. The time column orders a sensor's samples, because the measured
  lag varies. Correct sensors now also keep working at such a site, which used to reject their samples as being in the future.
- **Failed attempt:** Trusting the site's earlier clock although the neighbors had stepped too. `HoldOffClockTest` showed that one
  publisher which misses a correction then stops its sensors' rules. That case [stays](clock_limits.md).
- **Rejected:** The publisher's clock alone, for the same reason. Rejecting every sample at an outvoted site, which would stop its
  protection for a lag of 15 ms.
- **Tests:** `engine.WrongClockTest`; scripts `storage_skewed_site_uses_expired_reading`, `storage_late_sample_outlives_clock_step`.
- **Cost:** Up to nine bytes in each publish request. If a site and its sensors share a wrong clock that the publisher does not, and
  no sample has shown that, their samples age by the lag until the clock is corrected. A site that has corrected a sample counts as
  having stepped.
