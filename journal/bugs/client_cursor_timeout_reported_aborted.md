# A cursor update that took effect was reported as aborted

- **Found by:** the model tester for the clients.
- **How it showed:** `drop_cursor` raised `DeadlineMissedError` during a pause of the followers, and the cursor was
  gone afterwards.
- **Cause:** Only `apply_definitions` turned the timeout of a sent request into an unknown outcome.
- **Fix:** Every request that changes something does: cursor updates, leadership transfers and `mark_restored`.
- **Tests:** `engine.LateRequestTest.CursorUpdateWithoutAReplyHasAnUnknownOutcome`; script
  `client_cursor_timeout_reported_aborted`.
- **Cost:** Such a timeout is now `in_progress`, and in Python `OutcomeUnknownError`.
