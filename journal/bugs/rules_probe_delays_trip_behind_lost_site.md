# A needless probe delayed a trip behind a lost site

- **Found by:** a tester of this round's fixes. It was a regression of [the fence for a check's child](rules_old_reset_overwrites_trip_of_minor_check.md).
- **How it showed:** A check missed its deadline for 5 s while a more critical firing of its sensor was at a paused site.
- **Cause:** Each check was probed first, which doubled its remote reads, although it had no child that could raise its fence.
- **Fix:** Behind a more critical firing, a check is probed only if its code can trigger a child that is at least as critical.
- **Tests:** `engine.BreakerTest.CheckWithoutACriticalChildIsNotProbedBehindALostSite`; script `rules_probe_delays_trip_behind_lost_site`.
- **Cost:** One lookup for each repeat of an unsatisfied episode. A check with such a child, or behind an equally critical firing, is still probed first, and needs time for its reads twice.
