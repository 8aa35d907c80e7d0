# A sensor that was in no frame kept an episode open

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** A check of frames shed once for three overloads.
- **Cause:** Since [a lost frame counts as a skipped input](rules_lost_frame_ends_episode.md), each probe counted that sensor as just lost.
- **Fix:** Skipped inputs do not count if the latest probe that would have written has lacked a frame too.
- **Tests:** `engine.SkippedFrameTest.SensorThatIsInNoFrameKeepsNoEpisodeOpen`; script `rules_unaligned_sensor_keeps_episode_open`.
- **Cost:** With such a sensor, an overload of a single sample has no such probe, so the next overload within 60 s is missed and reported. A lost frame of another sensor ends a lasting episode, as in the release.
