# A paused connector dated its backlog as new

- **Found by:** The model tester for connectors.
- **How it showed:** After a pause of 4 s, an old overload was stored as fresh under `valid_for = '500ms'`, and tripped a healthy line.
- **Cause:** `arrival` was the time of the callback.
- **Fix:** `ArrivalClock` dates a message at most 10 ms after the socket was last seen empty. A Receive Maximum of 65,535 moves the backlog from the broker into
  the socket. After a stall beyond the shortest `valid_for`, at least 500 ms, the connector reconnects, which discards what the broker still holds.
- **Rejected:** The kernel's receive time, as for C37.118: TCP gives merged segments the time of the last one.
- **Limit:** A delay before the connector's socket, such as a paused broker or a broker's own smaller window, is invisible to `arrival`.
- **Tests:** `connect.MqttArrivalTest.PauseDoesNotRenewTheWaitingMessages`, `connect.ArrivalClockTest`, and the script.
- **Cost:** With `arrival`, one more system call for each message, and 100 wake-ups a second.
