# A step that was held off satisfied its episode

- **Found by:** the model tester that followed the known leads.
- **How it showed:** A second overload that outlasted the hold-off never shed, and nothing was reported.
- **Cause:** Scheduling counted as the key's write, and the step then lost its link to the episode.
- **Fix:** The episode counts a waiting step as an unknown result, which nothing repeats or waits for. Its outcome settles the key: a commit or a cancellation as a write,
  and anything else as a failure, which is retried or reported. The link is kept in the step's options, so the order of firings still ignores it. A handoff carries it,
  and the home returns the result.
- **Failed attempts and rejected fixes:** Checking the hold-off or the memory at the scheduling misses two sensors of one group that both schedule before either step
  runs, and every other cause of a failure. Counting the step as running would make the sensor's later firings wait for it.
- **Tests:** `engine.Homes/StepEpisodeTest` and `StepSafetyTest.StepThatMissesItsDeadlineInADowntimeIsScheduledAgain`; script `signals_held_off_step_satisfies_episode`.
- **Cost:** The source keeps a handed step until its result. If the step's parent ran at another site than its sensor, `firmdb_failed_actions` lists its key as `unknown`
  meanwhile. The children of a step are still not counted. It needs cluster version 8.
