# Waiting minor firings stalled the leaders

- **Found by:** the model tester for the core.
- **How it showed:** 200 sensors whose firings waited for a lock caused 25 to 35 elections in 16 s. So did an expiry rule with `repeat => '1us'`.
- **Cause:** One poll reconsidered all waiters of a sensor for each of its events, and decoded their predecessors for each. An expiry event had no shortest interval.
- **Fix:** A sensor is queued once, a poll visits a bounded number of firings, and each predecessor is decoded once for all waiters. A new leader no longer searches all families for each inherited root. An expiry event recurs at most every
  10 ms, and does not fire a rule that has a waiting firing.
- **Tests:** `engine.RuleScaling.WaitingFirings*`, `engine.WaitingFiringTest.ExpiryEvent*`; script `rules_waiting_firings_stall_site`.
- **Cost:** An expiry rule with a shorter interval than 10 ms fires less often.
