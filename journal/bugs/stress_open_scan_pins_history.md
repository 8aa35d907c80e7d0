# An open scan retained all history

- **Found by:** the model tester for stress.
- **How it showed:** Memory reached 354% of the limit, trips aborted, and a node with a memory cap exited.
- **Cause:** Samples that only a snapshot needed counted as history, so the budget of old versions never released that snapshot. A shortage could not discard
  them either.
- **Fix:** The discarded blocks that a snapshot retains count as old versions. A shortage discards blocks of over 1.25 s although a snapshot retains them, which
  turns them into old versions.
- **Rejected:** Releasing snapshots whenever history is in excess would fail every backup of a full site, and would first discard the history of critical rules.
- **Tests:** `engine.OpenScanTest.HistoryStaysWithinItsMemory`; script `stress_open_scan_pins_history`.
- **Cost:** A scan or backup fails once the samples since its start take half of the limit, as it does for durable rows.
