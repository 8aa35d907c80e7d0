# A probe that skipped a site ended a lasting episode

- **Found by:** the model tester for rules.
- **How it showed:** A voting check shed again after each pause of a voter.
- **Cause:** A probe's result omitted the sites that `is_reachable` had skipped.
- **Fix:** As for [a skipped reading](rules_skipped_reading_ends_episode.md). A site counts as usable until 100 ms after the start of its outage.
- **Rejected:** Counting every skipped site disables a voting rule throughout an outage.
- **Tests:** `engine.SkippedSiteTest.*`; script `rules_skipped_site_ends_episode`.
- **Cost:** After a voter is lost, the rule can miss overloads for 60 s, with a report. A failover at the sensor's site can start that time again.
