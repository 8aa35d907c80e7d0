# An expiry rule kept a timer for each sample

- **Found by:** the model testers for rules and for stress.
- **How it showed:** With a long `valid_for`, the leader grew by about 42 bytes with each sample, outside the memory limit.
- **Cause:** Each sample added a timer, and a timer cannot be cancelled.
- **Fix:** A sample only moves its sensor's event time. The sensor's one timer is set again if it fires before that.
- **Tests:** `engine.RuleScaling.ExpiryRule*`; scripts `rules_expiry_timers_grow`, `stress_expiry_timers_grow`.
- **Cost:** One hash lookup for each sample of a table with an expiry rule.
