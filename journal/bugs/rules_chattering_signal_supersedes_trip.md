# A chattering signal superseded every trip

- **Found by:** a tester of this round.
- **How it showed:** With two of three samples above the threshold, none of 95 firings committed.
- **Cause:** Each new episode's firing superseded the previous one of the same rule.
- **Fix:** That of [rules_interval_rule_supersedes_itself](rules_interval_rule_supersedes_itself.md).
- **Tests:** `engine.SlowActionTest.ChatteringSignalDoesNotStarveIt`; script `rules_chattering_signal_supersedes_trip`.
- **Cost:** None beyond that.
