# Two distant frames exceeded the row limit

- **Found by:** the model tester for signals.
- **How it showed:** 400 rows of two frames, 3 s apart, aborted with `limit_exceeded`.
- **Cause:** One request covered all samples from the first frame to the last.
- **Fix:** Each frame has its own request. A run adds at most 1,024 requests in this way, at the longest gaps first, so that a
  join with many lookups keeps most of its limit.
- **Tests:** `HistoryTest.DistantFramesReadNoSamplesBetweenThem`. `tests/repro/signals_two_frames_exceed_row_limit.py`.
- **Cost:** More requests in the same round, each with the sensors' latest rows.
