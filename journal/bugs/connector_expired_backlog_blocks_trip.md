# Reports of expired commands blocked a new trip

- **Found by:** a model tester of the connectors.
- **How it showed:** After 17,000 commands had expired without a broker, no command left for 4 s.
- **Cause:** Reports counted toward the limit of pending commands, and the subscription resumed only when all were acknowledged.
- **Fix:** Reports have their own limit of 131,072. The subscription resumes at its position when half of the backlog has left.
- **Tests:** `CommandQueueTest.ReportsACommandThatTheBrokerAcceptsAfterItsDeadline` checks the two counts, and
  `tests/repro/connector_expired_backlog_blocks_trip.py`.
- **Cost:** More memory during a long outage of the broker.
