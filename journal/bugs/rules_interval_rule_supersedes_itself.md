# A repeating rule starved itself

- **Found by:** a tester of this round.
- **How it showed:** None of about 280 firings committed, with an action that needs 60% of its deadline.
- **Cause:** A repeat superseded its rule's running firing, and the waiters then started oldest first, each with too little time.
- **Fix:** When a waiter could start after a third of its time behind its own rule, the rule's newest waiter replaces it. Its own rule does not abort that one for 1 s, unless it is more critical.
- **Rejected:** Never superseding one's own rule lets a hanging reclosure refuse the trip of the same rule's next sample.
- **Tests:** `engine.SlowActionTest.RepeatsOfItsOwnRuleDoNotStarveIt`; script `rules_interval_rule_supersedes_itself`.
- **Cost:** The first firing can still be superseded. A rule with a backlog loses its waiters after 33% of their time instead of 60%.
