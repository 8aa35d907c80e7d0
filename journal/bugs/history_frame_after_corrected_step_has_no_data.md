# A frame from just after a corrected clock step has no data (open)

- **Found by:** the simulator (`--variant history --sharded-ratio 0.5 --seeds 50013`, check `P1.frame_survives`). 58365e87 fails in the same way.
- **How it showed:** All clocks stepped back by 1 s, and were corrected 9 ms later. One sensor's acknowledged sample from 0.4 ms after the correction was missing 1.6 s later, in a table with 1 s of history.
  The query failed with "has no data for the frame" instead of "does not reach back". By the code, a range that starts at that sample would omit it.
- **Cause:** Not found. The sensor's chain ends at its next sample. The range starts 0.2 ms after the leader's last step, so `HistoryReader::finish_range` adds no marker.
  The sample may have been stored with the expiry of the earlier offset, and so discarded early.
- **Fix:** None was attempted.
- **Tests:** Only the seed shows it.
