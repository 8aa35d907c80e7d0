# Sensors that expired in turn kept an episode open

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** With two meters that report less often than `valid_for`, a rule never acted again.
- **Cause:** The limit of 60 s counted from the latest expiry of a skipped reading, which each meter renewed.
- **Fix:** The episode also ends once no probe would have written for 60 s. With its default of 6 s, the script passes through [the rule for inputs that were lost earlier](rules_failover_revives_dead_site_for_probes.md). At another phase of the meters, the rule can miss overloads for those 60 s, with a report.
- **Rejected:** Ignoring a reading that an earlier idle probe has included sheds twice if two sensors of a lasting overload fail and return a few milliseconds apart.
- **Tests:** `engine.LastingOverloadTest.AlternatingSensorsKeepTheEpisodeOpenForAtMostAMinute`; script `rules_intermittent_sensors_keep_episode_open`.
- **Cost:** One map entry for each probed episode. A failover starts the 60 s again.
