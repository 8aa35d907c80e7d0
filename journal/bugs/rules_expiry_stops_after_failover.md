# After a failover, an expiry rule ignored missing data

- **Found by:** the model tester for rules.
- **How it showed:** A rule that repeated for a NaN sample stopped for a whole `valid_for`.
- **Cause:** A new leader set each reading's timer to its nominal expiry.
- **Fix:** The timer of a sample without data is due at once. A site's restart still fires no expiry rule early, because its sensors have not failed.
- **Tests:** `engine.SilentRuleTest.ExpiryRule*`; script `rules_expiry_stops_after_failover`.
- **Cost:** None.
