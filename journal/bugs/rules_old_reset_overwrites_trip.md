# An older reset at a site that was cut off overwrote a trip

- **Found by:** the model tester for rules.
- **How it showed:** A reset waited at site 2, which was cut off. A later sample tripped the breaker at site 1. Site 2 then reached site 1
  but not the sensor's site, and closed the breaker.
- **Cause:** Only the sensor's site knew that the reset was superseded, and a relay held that message for 100 ms.
- **Fix:** The sensor's site deposits the superseding handoff with all replicas of all its contacts, whose transports retransmit it to all
  replicas of the silent home until the firing's deadline. The older firing needs a vote from the site that it writes, and that site sends
  the deposit as soon as it hears the home. **This is no fence, and the bug remains open** if that site has restarted all its nodes or never
  got the deposit, if the deposit is lost once more and the vote is not, or if a descendant runs at a third site or has a later deadline.
  Below the top class, only leaders get a deposit, so a failover loses it too.
- **Failed attempts:** None was built. Aborting at a home that is cut off would lose trips when the sensor's site fails. A fence by row and
  event time would abort another sensor's older trip. A fence by sensor needs the sensor in every descendant and prepare, a replicated entry
  at each participant, and a wait for older intents, since blind writes are ordered by timestamps that other sites propose.
- **Tests:** `engine.CutSupersessionTest`; script `rules_old_reset_overwrites_trip`, which no longer accepts a message in place of the
  order. `rules_old_reset_outlives_site_restart` is expected to fail.
- **Cost:** Up to three messages to each contact for each firing that is superseded while its home is silent.
