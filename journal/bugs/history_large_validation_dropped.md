# A transaction with over 4 MiB of read keys could not commit

- **Found by:** the model tester for the commit protocol.
- **How it showed:** A block that had looked up 48,000 keys at another site ended with `conflict` or
  `deadline_missed`.
- **Cause:** All reads of a site were in one `Validate`, which the transport dropped.
- **Fix:** A request has at most 1 MiB of reads, and the next follows its reply. The first fixes the timestamp and
  releases the locks; only the last asks for the bounds of guards.
- **Rejected:** Sending all parts at once: 32 MiB exceed a session's queue.
- **Tests:** `engine.EncodedSizeTest.ReadsLargerThanAMessageAreValidated` and `EveryPartOfALargeValidationIsChecked`;
  script `history_large_validation_dropped`.
- **Cost:** A round trip for each further MiB. `Validate` and `Validated` have one more field.
