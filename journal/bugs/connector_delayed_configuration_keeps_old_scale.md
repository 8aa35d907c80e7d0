# A delayed CFG-2 reply confirmed frames of a newer configuration

- **Found by:** The model tester for the fixes of the connectors.
- **How it showed:** With commands over TCP and data over UDP, 130 kV was stored as 65 kV after an announced change, and a rule shed load.
- **Cause:** The decoder took a reply to be newer than every frame that had arrived before it, which holds only on one TCP connection.
- **Fix:** On separate paths, a reply confirms only the frames that had arrived before its request. Replies over TCP are counted, and one
  over UDP is attributed to the oldest unanswered request. Flagged frames that arrive within 50 ms after a new configuration are dropped,
  because the reply can have overtaken them.
- **Rejected:** The CFG-2 frame's timestamp, which a device need not set to the time of sending. Counting replies over UDP, where each loss
  would add a lasting delay.
- **Tests:** `connect.ConfigurationChangeTest.ReorderingOfRepliesAndDataMisreadsNoFrame`, and the script.
- **Cost:** Flagged frames wait for up to two round trips. Replies carry no identifier, so a datagram that is overtaken by more than 50 ms
  at a change can still cause a wrong scale.
