# A backup had an episode's write without its rows

- **Found by:** the model tester for the operator's tools.
- **How it showed:** After the restore the breaker was closed, and its episode was satisfied.
- **Cause:** Episodes have no versions, and were read after the rows.
- **Fix:** While a snapshot is retained, each replica notes the timestamp of each key's first write (`state::FirstWrites`). The
  scan treats a later one as still running.
- **Rejected:** A timestamp in each key's replicated state, which changes three record layouts and every episode's size.
- **Tests:** `engine.ContinuedCluster.BackupOmitsTheWritesOfEpisodesAfterItsSnapshot`; script
  `operator_backup_episode_ahead_of_rows`.
- **Cost:** One comparison for each written firing, and a map entry during a backup. A child at another site has no timestamp at
  its source, so its event time stands in: one that is in flight at the snapshot counts as written.
