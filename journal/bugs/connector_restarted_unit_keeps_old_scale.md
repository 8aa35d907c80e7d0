# A restarted spontaneous sender kept its old scale

- **Found by:** The model tester for connectors.
- **How it showed:** A sender restarted within 5 s with another factor and no change bit. 130 kV was stored as a valid 65 kV until its next periodic CFG-2
  frame.
- **Cause:** The default timeout of 55 s assumed that every change is flagged.
- **Fix:** The decoder discards the configuration when two frames arrive more than `timeout_ms` apart, by the kernel's receive times, and the default is 2 s for
  every stream. No setting keeps it for more than 55 s. The poll timer no longer discards a spontaneous stream's configuration, since it could drop one that had
  just arrived.
- **Limit:** An unflagged restart that is shorter than `timeout_ms` sends the same bytes as a loss of frames, so the manual says to set the timeout below the
  restart time.
- **Tests:** `connect.ConfigurationChangeTest`, a property test over 400 sequences of changes, restarts and lost frames for both standards and both kinds of
  stream, and the script.
- **Cost:** After an outage of 2 s or more, a spontaneous stream waits for its next CFG-2 frame.
