# A change directly after a CFG-2 frame kept the old scale

- **Found by:** The model tester for connectors.
- **How it showed:** The change bit flipped in the first data frame after a periodic CFG-2 frame. 130 kV was stored as a valid 65 kV for up to a minute.
- **Cause:** Each CFG-2 frame made the decoder forget the bits, so it missed the edge.
- **Fix:** The invariant of [the second change](connector_second_change_keeps_old_scale.md): a CFG-2 frame describes unflagged frames only if one precedes it
  too.
- **Changed script:** Its setup and its last step required that a spontaneous stream's flagged frames are stored at once. A second change under a set bit sends
  the same status words, so that cannot be safe. Those steps now use a clear bit; the trigger and its check are the same.
- **Limit:** A CFG-2 frame that starts a spontaneous stream is trusted, or each start would lose a minute. A change that takes effect between it and the first
  data frame, and whose whole announcement was missed, is not detected.
- **Tests:** `connect.ConfigurationChangeTest`, a property test over 400 sequences of changes, restarts and lost frames for both standards and both kinds of
  stream, and the script.
- **Cost:** See the second change.
