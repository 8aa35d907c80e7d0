# A long error message killed a site's leaders

- **Found by:** the model testers for the commit protocol, the clients and stress.
- **How it showed:** A `SELECT` of a missing reading by a 3 MiB key failed the assertion on the size of an entry, at
  the next leader too.
- **Cause:** The message quotes the key, and was logged without a limit.
- **Fix:** `Coordinator::finish_transaction`, which every abort passes, replaces the middle of a message over 64 KiB
  at character boundaries. The end stays, because it often names the cause.
- **Rejected:** Truncating in `format_key`: it also names a default hold-off, so two sensors could have shared one.
- **Tests:** `engine.EncodedSizeTest.LongErrorMessageKeepsItsStartAndEnd`; scripts `history_oversized_error_message`,
  `client_long_message_crashes_leaders`, `stress_long_error_crash`.
- **Cost:** None.
