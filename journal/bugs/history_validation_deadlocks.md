# A validation deadlocked with an earlier attempt

- **Found by:** the model tester for the core.
- **How it showed:** Equally critical transactions hung until a deadline in three ways: through the lock of a
  transaction that wrote nothing, through a vote that waited because its row could overflow, and through a third
  transaction's lock.
- **Cause:** A validation preempted only less critical attempts, although an earlier one can wait for it at another
  site. A site that had read at the commit timestamp got no `Validate`, which is what releases locks.
- **Fix:** A validation that has waited for 50 ms preempts by the total order, and its second resend now comes after
  60 ms instead of 120. The sites that need no validation get `Unlock` when it starts, so the first form does not wait
  at all.
- **Rejected:** Preempting by rank at the first resend, after 20 ms, which is less than a wide-area round trip.
- **Tests:** `engine.ValidationDeadlockTest.*`; scripts `history_reader_validation_deadlock`,
  `history_overflow_wait_deadlock`, `history_validation_three_way_deadlock`.
- **Cost:** The other two forms take 60 ms to break.
