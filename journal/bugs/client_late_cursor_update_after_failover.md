# After a failover, a late cursor update undid a rewind

- **Found by:** the model tester for SQL and the clients
- **How it showed:** With 25% loss and 67 leadership transfers, 3 of 9,380 rewinds lost their cursor, without a gap.
- **Cause:** The old leader's delayed reply ended the call while a copy was on its way to the new leader, which had
  never seen the request id. The earlier fix had assumed that no copy reaches another leader.
- **Fix:** The client ignores an acknowledgement from before the term that it last sent the request to.
- **Tests:** `LateReplyTest.CursorUpdateAwaitsTheLastLeaderThatItWasSentTo`; script
  `client_late_cursor_update_after_failover`.
- **Cost:** Such a call waits for the new leader.
