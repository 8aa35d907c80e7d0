# A probe that skipped a reading ended a lasting episode

- **Found by:** the model tester for the leads.
- **How it showed:** A summing check shed again after each NaN of its other line, and after each restart.
- **Cause:** A probe that `is_fresh` had left without an input counted as a normal load.
- **Fix:** A probe records until when each skipped reading was usable. If that is after the episode's last write, it ends nothing and is reported. As for a silent sensor, that lasts for at most 60 s. The rule needs only times that are stored already, so it survives a restart.
- **Rejected:** Counting every skipped reading stops the rule for as long as one sensor is dead. Storing the readings of the writing firing needs a new field, and misses those of descendants at other sites.
- **Tests:** `engine.Scans/SkippedReadingTest.*`; script `rules_skipped_reading_ends_episode`.
- **Cost:** A probe's range read also fetches the expired readings. After a sensor fails, the rule can miss overloads for 60 s, with a report. A sensor that returns after more than 60 s can cause a second action.
