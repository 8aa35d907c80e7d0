# One record stopped every Python follower

- **Found by:** the model tester for the clients.
- **How it showed:** `next(stream)` raised `OverflowError` or `UnicodeDecodeError` at the same record after every
  restart.
- **Cause:** The outcome of a rejected call has its arguments as they were sent, and a message can be cut inside a
  character. Python converted both strictly. Sites also stored text parameters and readings without checking their
  encoding.
- **Fix:** Conversion to Python cannot fail: times are clamped to the range of `datetime`, and invalid bytes become
  U+FFFD. A site rejects a text parameter or reading with invalid UTF-8 or NUL, as it does SQL text.
- **Tests:** `interfaces.python_robustness` (`test_outcomes_of_rejected_calls_are_readable`,
  `test_text_with_nul_is_rejected`); scripts `client_stream_unconvertible_record`, `client_invalid_utf8_text`.
- **Cost:** A program that stored such text now gets `data_error`. Each text value is scanned once; not measured.
