# An idle probe dropped the last change

- **Found by:** a tester of this round's fixes. The release loses the change too, as `deadline_missed`.
- **How it showed:** A contact closed and opened, and its stored position ended as closed.
- **Cause:** The second firing's probe found nothing to write, because the first one had not written yet. It ended as `not_needed` behind another rule, and superseded nothing.
- **Fix:** After 33% of its time, an idle repeat supersedes the earlier firings of its own rule.
- **Tests:** `engine.BreakerTest.IdleRepeatSupersedesItsOwnRuleBeforeItEnds`; script `rules_idle_probe_drops_last_change`.
- **Cost:** None.
