# The episodes of a dropped table were never freed

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Nodes of 1 GiB exited after eight rounds of `DROP TABLE` with 400,000 open episodes each, with no warning.
- **Cause:** Only an event of its row ended an episode, and episodes counted toward no limit.
- **Fix:** Each log entry, and each new row with an episode, sweeps two slots for dropped tables. Episodes have a budget
  (`memory_minor_episodes_refuse_trip.md`).
- **Tests:** `state.EpisodeCollection`, `engine.MemoryLimitTest.OpenEpisodes*`; script `memory_dropped_table_leaks_episodes`.
- **Cost:** None measured.
