# The limit of open firings refused a trip

- **Found by:** the model tester for rules.
- **How it showed:** With 256 waiting copies, a trip and all its retries were refused.
- **Cause:** Among equally critical waiters, the latest one was refused.
- **Fix:** The victim is from the rule with the most waiters. The retries are covered by [rules_repeating_rule_starves_trip_check](rules_repeating_rule_starves_trip_check.md).
- **Tests:** `engine.BreakerTest.FiringLimitRefuses*`; script `rules_firing_limit_refuses_trip`.
- **Cost:** None.
