# A silent sensor's failed trip was never reported

- **Found by:** the model tester for rules.
- **How it showed:** No `retry_abandoned` appeared in 75 s.
- **Cause:** Only the next sample, or a memory shortage, ended a silent episode.
- **Fix:** The leader looks at each episode with an unreported failure every 5 s, and ends it once no sample could continue it.
- **Tests:** `engine.LastingOverloadTest.FailureOfASilentSensorIsReported`; script `rules_silent_sensor_hides_abandoned_trip`.
- **Cost:** One queue entry for each such episode.
