# A probe that skipped a lost frame ended a lasting episode

- **Found by:** a tester of this round's fixes. The release has the bug too.
- **How it showed:** A check that sums one frame shed again after each lost frame.
- **Cause:** `check_frames` omitted a fresh sensor's lost frame without recording it as a skipped input.
- **Fix:** A probe records the frame's time as that of a skipped reading.
- **Tests:** `engine.SkippedFrameTest.LostFrameEndsNoEpisode`; script `rules_lost_frame_ends_episode`.
- **Cost:** See [a sensor that is in no frame](rules_unaligned_sensor_keeps_episode_open.md).
