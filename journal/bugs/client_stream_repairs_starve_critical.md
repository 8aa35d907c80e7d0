# Lagging streams delayed critical answers

- **Found by:** The model tester for the core.
- **How it showed:** With 12 lagging streams on 4 Mbit/s, 48 of 50 critical reads of that client ended as
  `outcome_unknown`.
- **Cause:** Each subscription got its own share of the link above the answers, so the shares added up to more than
  the link.
- **Fix:** A peer gets one share in each interval, and its subscriptions take turns.
- **Tests:** `NarrowClientLinkTest.ManyLaggingStreamsAllAdvanceAndDoNotDelayCriticalAnswers`; the script of this name.
- **Cost:** Many lagging streams of one client catch up more slowly beside its results.
- **At the end of a backlog:** The first live batch overtook the queued ones, the subscriber asked again, and all of them were resent above its answers.
  `NarrowClientLinkTest.ForwardedStreamCatchesUpBehindAnswers` failed on that once some messages had grown by a few bytes. A repeated subscription now catches
  up like a new one. Of 16 runs with different start times, 5 instead of 13 have an answer of over 130 ms, and the latest takes 174 instead of over 300.
