# An undecided child of an earlier episode cost a `once` rule its trip

- **Found by:** the simulator. Seed 96003284 of `standard` failed `P4.once_resumes` at 413d639.
- **How it showed:** A child of one episode had proposed commit when the cluster lost power, and stayed undecided for 600 ms. The next episode's
  firing was refused because a further restart had expired its reading. The next alarm sample was accepted and fired nothing. If a partition keeps the
  child undecided, the rule stays silent until the repair.
- **Cause:** The [repeat after a restart](rules_once_firing_lost_in_restart.md) waited until no firing of the rule and sensor was open, including those of ended episodes.
- **Fix:** It waits only for the firings of its own episode. Those are exactly the ones whose writes the episode counts, by the same comparison of times, so it still
  never repeats a write. It is then ordered behind the others as the first firing was.
- **Found in the fix:** As a repeat, it could not supersede a more critical child, and was refused. Against its own rule's ended episodes, it now has the rights of the firing that it replaces.
- **Regression:** At first it had those rights against every rule, and a minor repeat aborted a trip of criticality 15 from the same sample (the model tester of the fix).
  Test: `RepeatDoesNotSupersedeAMoreCriticalFiringOfAnotherRule`; script `rules_once_repeat_supersedes_trip`.
- **Elsewhere:** A retry under `until_committed` counts its own episode's members. A renewal waits for every open firing, but an undecided writer
  holds the hold-off that the renewal needs.
- **Limit:** After a failover, a waiting replacement counts as a repeat again. It can then be refused with `deadline_missed`, which is its outcome.
- **Tests:** `engine.InterruptedFiringTest.*ChildOfAnEarlierEpisodeDoesNotBlockTheRepeat`. Both fail without the fix, and the second also without its
  second part. The seed fails only at its own commit, and there is no script on real processes.
- **Cost:** None in formats or messages.
