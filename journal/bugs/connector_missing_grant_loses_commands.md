# Commands vanished while the connector lacked its privilege

- **Found by:** the model tester for connectors.
- **How it showed:** Between a `REVOKE`, or a new `CREATE TABLE`, and the next `GRANT`, every command was skipped without a report.
- **Cause:** The site hid the records like those of other tables, and moved the cursor past them.
- **Fix:** A record of a named table that the role may not read is `Access::kDenied`. The site holds it, never skips it, and sends a gap. If
  the privilege returns before the gap is acknowledged, the record is delivered.
- **Failed attempts:** Ending the subscription was rejected: after a permanent `REVOKE` of one table it would block the trips of all others.
- **Tests:** `CursorDeliveryTest.UnreadableRecordOfANamedTableIsAGapUntilItIsAcknowledged`, and
  `tests/repro/connector_missing_grant_loses_commands.py`.
- **Cost:** A cursor that names a table which it may never read gets a gap for each change.
