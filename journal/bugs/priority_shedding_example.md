# The shedding example shed its amount once for each sensor

- **Found by:** the model tester for rules.
- **How it showed:** One under-frequency at three sites shed 9,000 kW instead of 3,000.
- **Cause:** Each sensor has its own episode.
- **Fix:** The procedure counts the feeders that are open already.
- **Rejected:** A hold-off, whose site is a single point of failure in an example about lost sites.
- **Tests:** `engine.SilentRuleTest.SheddingExample*`.
- **Cost:** None.
