# A late drop over a second route deleted a later cursor

- **Found by:** the model tester for links. [Forwarding](history_client_cut_from_leader.md) caused it.
- **How it showed:** During a cut of 0.1 s, a client dropped and created a cursor through a follower. At the repair the direct copy of the
  drop deleted the new cursor, and a command was skipped without a gap.
- **Cause:** The leader [remembered cursor requests](client_late_drop_cursor.md) by connection, and each route is another connection. So is
  a session after a changed port.
- **Fix:** A Hello has a random client id, by which the leader remembers them until two minutes after the last one. The client's transport
  keeps a copy for at most one minute.
- **Tests:** `engine.CutLeaderTest.DirectCopyOfADropDoesNotDeleteALaterCursor`; script `client_drop_cursor_repeats_after_cut`.
- **Cost:** Up to 10 bytes in each Hello. The memory outlasts a connection by two minutes.
