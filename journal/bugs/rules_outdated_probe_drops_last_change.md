# An outdated probe dropped the last change

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** A change ended as `not_needed` after its rule's previous firing had committed the state that it had to undo.
- **Cause:** A waiter kept the result of a probe that preceded that commit.
- **Fix:** When a started firing ends, the idle waiters of its rule are probed again.
- **Tests:** `engine.BreakerTest.IdleRepeatIsProbedAgainAfterItsRuleHasWritten`; script `rules_outdated_probe_drops_last_change`.
- **Cost:** One more probe for each such waiter.
