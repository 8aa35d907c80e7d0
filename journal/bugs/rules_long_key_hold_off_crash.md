# One sample with a long key killed a site's leaders

- **Found by:** the model testers for the rules and stress.
- **How it showed:** A rule with a hold-off and 32 children fired for a 40,000-byte key, and the outcome exceeded an
  entry.
- **Cause:** The 2 MiB limit was checked on a sum of some fields. It omitted each child's hold-off, which quotes the
  key twice.
- **Fix:** The limit applies to the encoded completion, so it covers every field, including future ones.
- **Tests:** `engine.EncodedSizeTest.HoldOffsOfChildrenCountTowardTheLimit`; scripts `rules_long_key_hold_off_crash`,
  `stress_hold_off_children_crash`.
- **Cost:** A completion is encoded once more. Such a firing aborts with `limit_exceeded`; with 256 children that
  takes a key of about 2,600 bytes.
