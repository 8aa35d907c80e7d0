# A backward clock step revived expired commands

- **Found by:** a model tester of the connectors.
- **How it showed:** A command with a deadline of 300 ms was published 5.7 s late, with a `deadline` that was 54 s ahead.
- **Cause:** The change had its deadline in the site time of before the step.
- **Fix:** From version 8 on, a change also has the shard's step offset, unless that is 0. The client subtracts the steps since then from
  the deadline. The connector moves the deadlines of its waiting commands when site time steps back.
- **Tests:** `CursorDeliveryTest.BackwardStepExtendsNoDeadline`, `CommandQueueTest.BackwardStepExtendsNoDeadline`, and
  `tests/repro/connector_backward_step_sends_expired_command.py`.
- **Cost:** Up to 6 bytes for each change at a site that has stepped back. A transaction that is open during the step keeps its later
  deadline, and so does the `deadline` field of a command that is already waiting.
