# A command that reached the broker late counted as sent

- **Found by:** a model tester of the connectors.
- **How it showed:** After a cut of 2 s, TCP delivered a trip seconds after its deadline. The device discarded it, and nothing reported
  that.
- **Cause:** Any successful PUBACK finished a command.
- **Fix:** A command whose PUBACK arrives at or after its deadline is reported as `expired`.
- **Tests:** `CommandQueueTest.ReportsACommandThatTheBrokerAcceptsAfterItsDeadline`, and
  `tests/repro/connector_late_command_counts_as_sent.py`.
- **Cost:** A command that arrives within half a round trip of its deadline is delivered and also reported.
