# A rule with `OLD` did not retry on its newest sample

- **Found by:** the model tester for the docs.
- **How it showed:** A sample that arrived during a failing firing did not fire afterwards, if the state came from a snapshot or the firing had waited for seconds.
- **Cause:** `OLD` was read from the row's previous version, which a snapshot lacks and garbage collection frees.
- **Fix:** The episode stores the skipped sample with its `OLD`.
- **Tests:** `engine.EpisodeContinuityTest.SkippedSample*`.
- **Cost:** One log record for each sample that such a rule skips.
