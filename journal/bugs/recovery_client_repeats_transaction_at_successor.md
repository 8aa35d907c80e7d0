# A recovered site ran a transaction of its predecessor again

- **Found by:** the simulator (`--variant unwritten_sites --seeds 1`, check `recovery.discard_is_true`).
- **How it showed:** A transaction that the report listed as aborted committed at the recovered site 300 ms later. By the code, one that the predecessor had committed could write twice at the surviving sites.
- **Cause:** A leader hid itself from a client with another history only in its reply to a `Hello`, not in its announcements. The client then repeated its open transactions.
  The leader dropped those only until the client's next `Hello`, and a delayed copy arrived after that.
- **Fix:** One function decides `is_leader` for every `LeaderInfo`, and it checks the client's history. A leader that awaits its first commit compares only the incarnation, because its applied state may be behind.
- **Tests:** `engine.SuccessorContactTest.ClientRepeatsNoTransactionOfThePredecessor`. There is no script.
- **Cost:** An idle client learns of a recovery at its next `Hello`, not at the announcement. That was not timed.
