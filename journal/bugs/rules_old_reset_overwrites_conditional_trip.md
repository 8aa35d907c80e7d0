# An older reclosure overwrote a trip that had nothing to change

- **Found by:** the model tester for the fence. It was a regression of [that fix](rules_old_reset_overwrites_trip.md).
- **How it showed:** The breaker was open, so `UPDATE ... AND is_closed` changed no row. The older reclosure at a site that was cut off then closed it.
- **Cause:** Only a prepare carried fences. An older firing that had voted could also commit above the trip's snapshot, which nothing validates in a transaction without writes.
- **Fix:** A home raises a firing's fences before the firing starts, and each read of another site carries them. That site replies once they are logged.
- **Invariant:** Every covered write at a site [commits at or below its clock at the fence](rules_fenced_intent_blocks_trip.md). A snapshot at or above that sees them all. A lower
  one is served only if the rows have no later version or intent, and otherwise the reader restarts above the site's clock.
- **Tests:** `engine.FenceTest.IsRaisedWhereTheSuccessorOnlyReads`, `IsRaisedAtTheHomeOfASuccessorThatOnlyReads` and `SuccessorReadsTheWriteOfAnOlderFiringThatHasVoted`; script
  `rules_old_reset_overwrites_conditional_trip`.
- **Cost:** One byte in each `Read`. The first read that brings a fence waits for a log write, and restarts if one of its durable rows has changed since the snapshot.
