# A check that said nothing new aborted a trip

- **Found by:** the model tester for the core.
- **How it showed:** A criticality-0 check aborted a trip of 15 whose condition had held for one sample. A check with a hold-off aborted an equally critical trip at each sample.
- **Cause:** Only an open episode protected a firing. A rule with a hold-off started an episode at each sample, so its firings were no repeats.
- **Fix:** A repeat has its criticality bound whether or not the earlier episode is open. The firing after a hold-off counts as a repeat.
- **Tests:** `engine.EpisodeContinuityTest.MinorRepeat*` and `CheckAfterItsHoldOff*`; scripts `rules_minor_check_supersedes_transient_trip`, `rules_hold_off_check_supersedes_trip`.
- **Cost:** Such a repeat is refused while the trip waits. The first firing of an episode, such as a reset, still aborts the firing of an ended one.
