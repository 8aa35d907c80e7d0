# A site that was restored with its memory could hide lost commits

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** By argument, and in the simulator with an injected echo: an isolated site regained its log's
  length in the same run, and served on. It was not reproduced on real processes, which needs snapshots of virtual
  machines.
- **Cause:** Only a restart of the processes began a new run.
- **Fix:** A replica whose wall clock advances by over 1 s between two events starts a run with its next entry as a
  serving leader. A restored machine sees that jump when its clock is set.
- **Rejected:** A hash of the log in each point: an echo can be arbitrarily old, so the site would have to keep a hash
  for every index.
- **Failed attempt:** Appending the record after others in its entry. A vote then named the entry's index with the old run, and
  the site stopped as rolled back (simulator seed 91002041). The record now comes first.
- **Tests:** `engine.TimeJumpTest.EntriesAfterASuspensionDoNotHideLostOnes`.
- **Cost:** One log write at each peer after a long pause or forward step of a leader. Entries before the clock is set
  still count for the old run, as does the first entry of an election. The site serves until it hears a neighbor, as
  after a pause.
