# A sensor that kept sending NaN kept an episode open

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** A check of frames shed once for two overloads, although the sensor had failed before the first.
- **Cause:** A history scan did not set `RowView::last_data_time`, so each NaN counted as an input that had just been lost.
- **Fix:** `append_sensor_rows` sets it too.
- **Tests:** `engine.SkippedFrameTest.SensorThatFailedBeforeTheWriteKeepsNoEpisodeOpen`; script `rules_nan_frames_keep_episode_open`.
- **Cost:** None outside probes.
