# Stale sensors made every probe exceed the read limit

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** With 25,000 stale sensors in its range, a check shed once, and its episode never ended.
- **Cause:** A probe read each range without the expiry filter, to see what `is_fresh` skips.
- **Fix:** The unfiltered read has a limit of 2,048 rows. If it reaches that, the probe reads the range with the filter.
- **Rejected:** Moving the filter's cutoff back by 60 s still fails for a minute after many sensors have stopped.
- **Tests:** `engine.LastingOverloadTest.StaleSensorsBeyondTheReadLimitFailNoProbe`; script `rules_stale_sensors_fail_every_probe`.
- **Cost:** Such a range takes a second read, and a sensor that fails in it can end a lasting episode, as in the release.
