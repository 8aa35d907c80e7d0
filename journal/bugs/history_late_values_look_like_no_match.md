# An `UPDATE` with late values looked as if no row had matched

- **Found by:** the model tester for transaction histories.
- **How it showed:** psycopg got a success with no rows and `rowcount` 0, although the row was updated.
- **Cause:** The session sent only a warning, which drivers hide, so that no client would take an error for a failed commit.
- **Fix:** It sends SQLSTATE 08007, after which the manual already tells a client to look the transaction up before any retry. The
  message says that it has committed.
- **Rejected:** Reading the row for the gateway's statements needs a new request field, and gives up updates without locks there.
  A new SQLSTATE would be unknown to existing error handlers.
- **Tests:** `interfaces.returning`. `tests/repro/history_late_values_look_like_no_match.py`.
- **Cost:** A client that does not need the rows now gets an error too.
