# The probes of a distant check never finished

- **Found by:** the model tester for rules.
- **How it showed:** A rule with `site => 1` acted once, and never again.
- **Cause:** A probe runs at the sensor's site, so each dependent lookup took a round trip that the firing does not need.
- **Fix:** Each round of reads extends the probe's deadline, and those of its descendants, by the round trip to the firing's home.
- **Rejected:** The data deadline is too short if `valid_for` is, and lets probes of a lost site pile up if it is long. Handing the probe over needs a new message.
- **Tests:** `engine.LastingOverloadTest.ProbeOfADistantCheckHasTimeForItsReads`; script `rules_distant_probe_misses_overloads`.
- **Cost:** Such an episode ends later, by those round trips.
