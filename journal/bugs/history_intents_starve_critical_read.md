# A stream of minor additions starved a critical read

- **Found by:** the model tester for the commit protocol.
- **How it showed:** A procedure that read a busy row and inserted another at the same site missed 19 of 20 deadlines.
- **Cause:** A request with any lock took a new timestamp after each wait, and by then its row without a lock had new
  undecided intents.
- **Fix:** At its first wait, such a request is split. The items without a lock keep their timestamp, so they wait for
  a fixed set of intents. If validation then fails, the restart locks every read.
- **Rejected:** Shared locks for those items, which would restart other holders. Always splitting, which would read at
  an older timestamp and so fail more validations.
- **Tests:** `engine.PriorityInversionTest.StreamOfAdditionsDoesNotStarveAReadBesideALock`; script
  `history_intents_starve_critical_read`. The first version of the test passed without the fix, because its insert
  depended on the read and so took a second round.
- **Cost:** One more reply after a wait.
