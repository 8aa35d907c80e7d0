# An unknown window in `reset_when` latched its rule without a report

- **Found by:** the model tester for signals.
- **How it showed:** A reset window of over 4,096 samples never ended the episode, and nothing said so.
- **Cause:** Only the windows of the `WHERE` condition were reported.
- **Fix:** While the condition is not true, an unknown `reset_when` is reported like an unknown condition.
- **Failed attempts and rejected fixes:** Reporting it only during an episode would give no warning before the first trip.
- **Tests:** `engine.ExactInputTest.UnknownResetWindowIsReported`; script `signals_unknown_reset_window_latches_rule`.
- **Cost:** A rule with windows evaluates `reset_when` at each sample.
