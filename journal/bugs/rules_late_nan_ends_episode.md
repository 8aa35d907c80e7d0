# A NaN that arrived late ended a lasting episode

- **Found by:** a tester of this round's fixes. The release has the bug too.
- **How it showed:** Load was shed again after each burst of NaN from a sensor whose samples arrived 20 ms later.
- **Cause:** The overload counted as visible without an input if a probe of a later sample would have written, although that probe had still used the input.
- **Fix:** A skipped input is ignored only if that probe has skipped one that was usable for at least as long.
- **Tests:** `engine.LastingOverloadTest.NanThatArrivesAfterTheProbeOfItsTimeEndsNoEpisode`; script `rules_late_nan_ends_episode`.
- **Cost:** A NaN that is not later than the writing firing's own sample can still end the episode.
