# A lock and an intent deadlocked until a deadline

- **Found by:** the model tester for the commit protocol.
- **How it showed:** With two equally critical clients, one call in ten hung for its whole timeout.
- **Cause:** A snapshot read preempted only less critical intents, on the assumption that nobody waits for it. Its
  attempt could hold a lock at another site. A validation made the same assumption, although a vote can wait for its
  intents.
- **Fix:** `Read` says whether the attempt has any lock, and then preempts by the total order. A validation does so
  once it has waited for 50 ms.
- **Rejected:** Preempting by the total order in every read: a query would restart any waiting writer with a later
  deadline.
- **Tests:** `engine.PriorityInversionTest.SnapshotReadOfALockHolderDoesNotDeadlock`,
  `engine.Seeds/MixedAccessTest.*`; script `history_lock_intent_deadlock`.
- **Cost:** `Read` has one more field. The lower-ranked transaction restarts.
