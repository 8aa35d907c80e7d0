# After a recovery, a transaction committed twice

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Up to 16 counters were incremented twice.
- **Cause:** The recovery aborted an attempt whose write was in the backup, and its home started another.
- **Fix:** With format 4 the attempt [commits](operator_recovery_aborts_committed_transaction.md). With format 3 the home ends the
  transaction, and fences a client's id in the same entry.
- **Tests:** `engine.LostWitnessesTest.*`; script `operator_recovery_commits_transaction_twice`.
- **Cost:** With format 3, a firing can still start again if its home fails over before its deadline. It is listed.
