# Retries stayed on aged samples

- **Found by:** a tester of this round.
- **How it showed:** After one missed deadline, none of 30 retries committed on an idle cluster.
- **Cause:** A retry fires at once on the newest sample, whose deadline counts from its sensor time. It missed that deadline while the fresh sample was skipped, and so did each later one.
- **Fix:** If a retry on a stored sample also misses its deadline, the next one waits for a new sample.
- **Rejected:** Always waiting would delay the retry of a sensor that reports rarely.
- **Tests:** `engine.Periods/AgedSampleTest.*`; script `rules_retries_stay_on_aged_samples`.
- **Cost:** That retry is up to one sample period later.
