# The documented number of rules on one key took a site down

- **Found by:** the model tester for rules.
- **How it showed:** With 1,000 timer rules, one event took over 1.6 s, and each new leader repeated it.
- **Cause:** Each lookup of an episode merged all appended episodes of the row into the stored ones, in quadratic time.
- **Fix:** A lookup reads one rule's appended episode from a map, or else the stored one.
- **Tests:** `engine.RuleScaling.TimeOfAnEvent*`; script `rules_many_timer_rules_stall_site`.
- **Cost:** None.
