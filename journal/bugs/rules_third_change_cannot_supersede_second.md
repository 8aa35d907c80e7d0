# The last change of a burst is refused behind its own rule

- **Found by:** a tester of this round's fixes. The release has the bug too.
- **How it showed:** The stored position stayed at the second of three changes.
- **Cause:** A repeat does not abort an equally critical firing of its rule that started after the repeat began to wait.
- **Fix:** None was attempted; the bug is open. The newest waiter of a change rule could count each firing of its rule as its predecessor.
- **Tests:** script `rules_third_change_cannot_supersede_second`, which fails.
- **Cost:** None.
