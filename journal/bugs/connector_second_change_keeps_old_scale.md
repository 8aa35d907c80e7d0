# A second change of configuration kept the old scale

- **Found by:** The model tester for connectors.
- **How it showed:** After two changes within a minute, 130 kV was stored as a valid 65 kV, and the under-voltage rule shed load.
- **Cause:** Only an edge of the configuration-change bit discarded the configuration, and the bit stays set through a second change.
- **Fix:** `StreamDecoder` decodes a frame only if it lies in a run of unflagged frames that contains a CFG-2 frame, or between two identical CFG-2 frames.
  While a bit is set, a commanded stream therefore requests CFG-2 for each frame, with one request outstanding.
- **Rejected:** Decoding the held frames as soon as a new CFG-2 frame arrives, as before. A change between those frames and the reply misreads them, so they now
  wait for the next data frame. Three tests of `StreamDecoderTest` expected the earlier release, and were replaced.
- **Assumptions:** Frames arrive in the order of sending, and CFGCNT makes the frames of two changes that cancel each other differ.
- **Tests:** `connect.ConfigurationChangeTest`, a property test over 400 sequences of changes, restarts and lost frames for both standards and both kinds of
  stream, and the script.
- **Cost:** During the flagged minute, frames are one round trip late, and the device sends one CFG-2 frame for each. A change loses the flagged frames of one
  round trip. A new connection's first frame waits for a second CFG-2 frame. A spontaneous stream with one CFG-2 frame a minute now also loses the flagged
  minute.
