# One sensor's episodes made every backup time out

- **Found by:** the model tester for the operator's tools.
- **How it showed:** With 60,000 keys for one sensor, the page exceeded the message limit.
- **Cause:** A page ended only between sensors.
- **Fix:** The scan's cursor has the next rule too.
- **Tests:** `engine.RestoredEpisodeTest.PageEndsWithinTheEpisodesOfOneSensor`; script `operator_episode_keys_block_backup`.
- **Cost:** None.
