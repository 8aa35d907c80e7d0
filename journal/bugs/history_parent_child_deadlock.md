# Two parents deadlocked through their parallel children

- **Found by:** the model tester for the commit protocol.
- **How it showed:** 8 of 14 concurrent calls of one procedure hung for their whole timeout.
- **Cause:** Each parent's validation waited for the other's prepared child, which waited for its own parent.
- **Fix:** A home discards the early children of a parent whose votes or validation take over twice the expected time
  + 10 ms. They start again after its commit, like sequential ones.
- **Rejected:** Preempting the child at the participant, which cannot see whether its parent is still undecided.
- **Tests:** `engine.PriorityInversionTest.ParentsDoNotDeadlockThroughTheirChildren`; script
  `history_parent_child_deadlock`.
- **Cost:** The children of a parent that a fault or a lock delays need one more round trip after its commit.
