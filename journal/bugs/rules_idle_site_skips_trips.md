# A site without a backlog skipped trips for a second after a storm or a pause

- **Found by:** the model tester for the core. It is a regression of [the fix of an oscillation](stress_storm_starves_slow_node.md).
- **How it showed:** 0.4 s after a burst, 8 to 20 of 40 firings of criticality 12 were skipped and never ran, while all of criticality 0 committed. A pause of 0.5 s during a large publish had the same effect.
- **Cause:** For a second after a saturation, the excess applied to every rule and sensor.
- **Fix:** While no reading waits, a firing is skipped only if the storm has skipped its rule, and its sensor's previous sample had a skip. Those are the firings that oscillated.
  A new event of another rule or sensor always fires.
- **Tests:** `engine.FiringStormTest.IdleSiteSkipsNoNewFiringAfterAStorm`; scripts `rules_idle_site_skips_trips` and `rules_pause_skips_trips`. `StarvedStormTest` still passes.
- **Cost:** One more hash lookup for each skip.
