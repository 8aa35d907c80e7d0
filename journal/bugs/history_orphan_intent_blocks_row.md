# An orphaned minor intent blocked critical work until its deadline

- **Found by:** The model tester for the core.
- **How it showed:** After a cut of 0.6 s, a criticality-0 intent stayed on a healthy cluster, and 5 of 5 critical
  calls on its row missed their deadlines. A home that received nothing had the same effect.
- **Cause:** The abort of a slot that was never proposed is sent once. If it was lost and the slot voted later, home
  ignored both the vote and its preemption. A participant recovered a slot only when home became unreachable or was
  silent, but not if it was unreachable already and still heard.
- **Fix:** Home answers the preemption of an ended slot with its outcome. A participant asks about a vote whose block
  the watermark has closed, and recovers votes while their home is unreachable.
- **Rejected:** Answering every late vote with its abort. Under overload many votes cross their aborts, and the
  answers have the top priority.
- **Tests:** `OrphanIntentTest`; the script of this name, and `history_pause_leaves_orphan_intent`, in which a
  participant pauses for 2 s.
- **Cost:** In 400 seeds of `partitions`, 0.2% fewer transactions committed, together with other changes.
