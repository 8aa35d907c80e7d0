# A copying rule starved a trip's check

- **Found by:** the model tester for rules.
- **How it showed:** All 83 checks of an overload were refused.
- **Cause:** Each check was a repeat, which yielded to the equally critical copies, whose queue never emptied.
- **Fix:** After 10% of its time, a waiting repeat of an unsatisfied episode is probed. If it would write, it supersedes equally critical firings as a first firing does.
- **Rejected:** Letting it supersede without a probe lets an idle check abort every slow copy.
- **Tests:** `engine.Pairs/RulePairTest.*`; script `rules_repeating_rule_starves_trip_check`.
- **Cost:** One probe for each repeat that waits that long behind another rule.
