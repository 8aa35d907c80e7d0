# Lagging streams delayed critical answers

- **Found by:** The model tester for the core.
- **How it showed:** With 12 lagging streams on 4 Mbit/s, 48 of 50 critical reads of that client ended as
  `outcome_unknown`.
- **Cause:** Each subscription got its own share of the link above the answers, so the shares added up to more than
  the link.
- **Fix:** A peer gets one share in each interval, and its subscriptions take turns.
- **Tests:** `NarrowClientLinkTest.ManyLaggingStreamsAllAdvanceAndDoNotDelayCriticalAnswers`; the script of this name.
- **Cost:** Many lagging streams of one client catch up more slowly beside its results.
