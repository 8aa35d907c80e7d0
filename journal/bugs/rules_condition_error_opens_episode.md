# An error in a condition counted as true

- **Found by:** the model tester for rules.
- **How it showed:** `volts / amperes < 10` on an open line opened the episode and ran the pickup delay. Closing onto a fault did not trip, and one inrush sample did.
- **Cause:** A failing condition matched, so that its error would be recorded, and the episodes could not tell the difference.
- **Fix:** It counts as false. Its abort is recorded once for consecutive failures on a sensor, outside the episode and the order of firings. The backlog no
  longer replaces such a sample by one that satisfies the condition, which would have joined two episodes.
- **Tests:** `engine.RuleErrorTest.Condition*` and `Backlog*`; script `rules_condition_error_opens_episode`.
- **Cost:** A condition that holds is evaluated once more.
