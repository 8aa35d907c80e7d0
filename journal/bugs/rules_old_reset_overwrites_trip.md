# An older reset at a site that was cut off overwrote a trip

- **Found by:** the model tester for rules.
- **How it showed:** A reset waited at site 2, which was cut off. A later sample tripped the breaker at site 1. Site 2 then reached site 1
  but not the sensor's site, and closed the breaker.
- **Cause:** Only the sensor's site knew that the reset was superseded, and a relay held that message for 100 ms.
- **Fix:** A firing that starts before a superseded one has ended carries a fence against that family, as do its descendants. Each participant logs it before its vote, and
  refuses the family from then on. Every firing that has left its sensor's site names its family in its prepares. One that has voted before the fence could still commit
  above the later firing, through another participant's proposal. [Its timestamp is therefore bounded](rules_fenced_intent_blocks_trip.md).
- **Failed attempt:** Depositing the supersession with all contacts, which retransmitted it to the silent home. It was lost with a restart of the written site, missed descendants at third
  sites, and [filled links](stress_deposits_fill_link.md).
- **Rejected:** Aborting at a home that is cut off would lose trips when the sensor's site fails. A fence by row and event time would abort another sensor's older trip, and one by sensor
  and time a more critical firing. Waiting for the older intent without a bound would block the trip until that firing's deadline.
- **Tests:** `engine.FenceTest`, `engine.CutSupersessionTest`; scripts `rules_old_reset_overwrites_trip` and `rules_old_reset_outlives_site_restart`.
- **Cost:** 14 bytes in each prepare of a firing that was handed over.
  A superseded firing that is cut off can still write at a site that its successor neither reads nor writes.
- **Later finds:** [a trip that waited for the older vote](rules_fenced_intent_blocks_trip.md), [one that only reads](rules_old_reset_overwrites_conditional_trip.md), and
  [overdue firings](rules_overdue_minor_child_overwrites_trip.md).
