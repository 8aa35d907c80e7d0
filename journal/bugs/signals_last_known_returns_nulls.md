# `last_known` returned NULLs for a sensor that had lost its values

- **Found by:** the model tester for signals.
- **How it showed:** A sum was 500 instead of 1,200 MW after a released sensor had reported a NaN.
- **Cause:** A missing sample copied the stripped row as its last data, and only released sensors were checked for that.
- **Fix:** `decode_kept_data` applies one check to both, for `last_known` and for `OLD`. It also covers the rows that are stored already.
- **Failed attempts and rejected fixes:** Storing no last data would stop a repeating expiry rule of that sensor.
- **Tests:** `engine.ExactInputTest.LastKnownFailsForLostValuesAfterAMissingSample`; script `signals_last_known_returns_nulls`.
- **Cost:** None.
