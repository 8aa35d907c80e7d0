# A failover made a dead site keep an episode open

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** A voting rule missed the overloads after a failover, although the skipped site had died before the first one.
- **Cause:** A new leader dates a site's outage to its own start, which is after the episode's write.
- **Fix:** An input does not count if the latest probe that would have written has skipped it too, because the overload was visible without it. That also shortens the wait after a sensor fails in a large overload.
- **Rejected:** Ignoring each site that the new leader has never heard sheds twice after a restart of the cluster.
- **Tests:** `engine.SkippedSiteTest.DoesNotMatterAfterAFailoverIfTheOverloadIsVisibleWithoutIt`; script `rules_failover_revives_dead_site_for_probes`.
- **Cost:** One map entry for each probed episode. If the overload ends during the failover, the rule can still miss overloads for 60 s, with a report.
