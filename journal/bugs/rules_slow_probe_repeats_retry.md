# An outdated probe ended an episode

- **Found by:** the model tester for the leads.
- **How it showed:** After a dip of one sample, a feeder shed twice for the second overload.
- **Cause:** The probe of the dip finished after a later sample's retry had written, and ended the episode.
- **Fix:** A probe ends nothing unless its sample is later than the last write, and it waits for a running retry. The two overloads then share an episode, so the site reports that it stays open.
- **Rejected:** Carrying the later keys into a new episode needs a time for each key.
- **Tests:** `engine.Delays/SlowProbeTest.*`; script `rules_slow_probe_repeats_retry`.
- **Cost:** After a dip that is shorter than a probe, a key that wrote before it does not write again.
