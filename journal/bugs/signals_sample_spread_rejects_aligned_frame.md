# `max_sample_spread` compared samples that were not used

- **Found by:** the model tester for signals.
- **How it showed:** One aligned frame aborted while a stream was 100 ms behind, and two frames 1 s apart committed.
- **Cause:** The check compared the sensors' latest samples, which a history scan records for their expiry.
- **Fix:** It compares the frames, and for a range each sensor's last sample in it. It waits only if a new sample could replace
  the oldest one.
- **Tests:** `HistoryTest.SampleSpreadComparesTheFramesThatAreUsed`. `tests/repro/signals_sample_spread_rejects_aligned_frame.py`.
- **Cost:** None without the option.
