# A resent read locked a row for an ended transaction

- **Found by:** the model tester for histories.
- **How it showed:** A committed trip blocked a row until its deadline, 30 s later.
- **Cause:** A participant found an ended reader by its deadline and id, and the commit had shortened the deadline in `Unlock`.
- **Fix:** `EndedReaders` knows a reader by its id alone, until both clocks have passed the deadline. `Unlock` carries the reader's first deadline, which is
  also that message's lifetime.
- **Rejected:** The first deadline alone is insufficient, because a backward step changes it too.
- **Tests:** `engine.LateCopyTest.EveryLockBelongsToALiveTransaction`; script `history_resent_read_keeps_lock`.
- **Cost:** A tree entry and a timer for each reader that took locks, instead of a hash entry.
