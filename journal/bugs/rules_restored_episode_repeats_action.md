# A failover ended a restored episode

- **Found by:** the model tester for rules.
- **How it showed:** 63 s after a restore, a handover repeated the action of a lasting overload.
- **Cause:** `check_newest_sample` passed no `last_data_time`, so the sensor looked silent since the restore.
- **Fix:** It passes the sample's time.
- **Tests:** `engine.All/ContinuationTest.EpisodeOutlastsAFailoverAfterAMinute/*`; script `rules_restored_episode_repeats_action`.
- **Cost:** None.
