# The last change lost to an older firing of its rule

- **Found by:** a tester of this round's fixes. It was a regression of [rules_interval_rule_supersedes_itself](rules_interval_rule_supersedes_itself.md).
- **How it showed:** After a contact bounced, the stored position stayed at the second of three changes.
- **Cause:** A firing was protected from its own rule on the assumption that a later sample replaces the refused one. The last change has no later firing.
- **Fix:** The protection does not hold against a rule's newest firing, unless the rule has superseded two started firings in succession. For an interval rule that uses `OLD`, it never does.
- **Rejected:** If the newest firing always wins, samples that are further apart than a third of the deadline, but closer than the action takes, starve a trip again.
- **Tests:** `engine.Bursts/LastChangeTest.*`, `engine.SlowActionTest.SlowSamplesOfItsOwnRuleDoNotStarveIt`; script `rules_last_change_loses_to_older_firing`.
- **Cost:** At such a period, a trip loses two firings instead of one, and a change rule commits only after the changes stop, as in the release. Another rule can still lose the last of four or more firings at such a period.
