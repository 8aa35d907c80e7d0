# A command that its own transaction overwrites is not sent

- **Found by:** the model tester for connectors.
- **How it showed:** A procedure inserted a trip and deleted its row. Nothing was sent or reported.
- **Cause:** The executor merges a transaction's writes of one row, so no site ever learns of the earlier ones.
- **Fix:** None; the merging is open. The connector and `--check` name such procedures, and the manual says that a command is a row's final
  value.
- **Failed attempts:** Only analyzed, not built. Sending the intermediate values would need several intents of one attempt on a row, which
  have no order among them, and would show uncommitted states to every subscriber.
- **Tests:** `ProcedureCheckTest`, and `tests/repro/connector_overwritten_command_not_sent.py`.
