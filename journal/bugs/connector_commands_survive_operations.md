# A command that committed during the drop of its table vanished

- **Found by:** the fixer's check of all commands through DDL and faults.
- **How it showed:** In 4 of 14 migrations under load, one acknowledged command was neither sent nor reported.
- **Cause:** The site had voted for the write, and learned of the `DROP TABLE` before the decision. It then applied nothing, and streamed nothing.
- **Fix:** From version 8 on, such a write is still a change. An update has no row any more, so its change has no values and no table name.
- **Tests:** `CursorDeliveryTest.CommitThatIsAppliedAfterTheDropOfItsTableIsDelivered`, and `tests/repro/connector_commands_survive_operations.py`.
- **Cost:** An update that would have matched no row is reported too.
