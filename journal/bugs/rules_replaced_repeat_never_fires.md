# A rule that was changed during an episode fired too rarely or too often

- **Found by:** the model tester for rules.
- **How it showed:** After a change from `once` to `until_committed`, the rule was silent until the overload ended. An hourly timer rule fired again when it was disabled and enabled.
- **Cause:** A firing of another policy never settles its episode. Disabling a timer rule ended the episode that had its last firing's time.
- **Fix:** The episode is settled if its sensor has no open firing of the rule. Writes of every policy are noted, so the changed rule does not act twice. A timer's episode lasts until its rule is dropped.
- **Tests:** `engine.SilentRuleTest.RuleWhosePolicy*` and `TimerRule*`; script `rules_replaced_repeat_never_fires`.
- **Cost:** None.
