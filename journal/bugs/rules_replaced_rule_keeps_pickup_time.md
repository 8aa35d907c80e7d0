# A replaced rule inherited the old condition's pickup time

- **Found by:** the model tester for the core.
- **How it showed:** A transient of 0.6 s tripped a rule with a delay of 3 s.
- **Cause:** A pending episode named only the rule's id, which `CREATE OR REPLACE` keeps.
- **Fix:** It also has a hash of the rule's statement, and starts again if that differs.
- **Tests:** `engine.EpisodeContinuityTest.ReplacedRule*`; script `rules_replaced_rule_keeps_pickup_time`.
- **Cost:** One more small record when a delay starts. Any change of the statement restarts the delay.
