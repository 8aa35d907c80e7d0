# A window omitted the samples whose expression had failed

- **Found by:** the model tester for signals.
- **How it showed:** `window_max(NEW.volts / NEW.amps, '1s') < 10` tripped on 0.2 s of inrush after 0.9 s at 0 A.
- **Cause:** An error was passed on like NULL, and only the newest sample's was checked.
- **Fix:** A failed sample empties the window, which fills again from the next value.
- **Tests:** `engine.Functions/WindowModelTest`, which compares the engine with a model through errors, NaN, gaps, failovers and a disabled rule, and
  `ExactInputTest.WindowIsUnknownUntilAFailedSampleHasLeft`; script `signals_window_omits_failed_samples`.
- **Cost:** One error suspends a window for its length. `nullif` skips such samples instead.
