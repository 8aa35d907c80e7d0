# A slope of two samples after a gap shed load

- **Found by:** the model tester for signals.
- **How it showed:** After 0.3 s of lost frames, noise of 10 mHz gave -1.2 Hz/s in a window of 250 ms.
- **Cause:** A slope needed only two samples, however close.
- **Fix:** Its samples must span 2/5 of its length. Otherwise it is unknown, and reported.
- **Failed attempts and rejected fixes:** A limit on gaps would disable slow sensors. A span of half the length is exactly what a sensor with a period of half the length
  has, so its jitter would make the slope flicker.
- **Tests:** `engine.ExactInputTest.SlopeIsUnknownUntilItsSamplesSpanEnoughOfItsLength` and `Functions/WindowModelTest`; script `signals_short_gap_trips_slope`.
- **Cost:** After a gap longer than the window, a slope is unknown for 2/5 of its length.
