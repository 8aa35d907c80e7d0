# The commands of a dropped table vanished

- **Found by:** the model tester for connectors.
- **How it showed:** A trip committed while the connector was stopped for a migration that created the table again. It was neither sent nor
  reported.
- **Cause:** The change of a dropped table has no name, and the connector took it for no command.
- **Fix:** The connector's cursor names only command tables, so each nameless change is a command. It is reported as `invalid`, with its
  values by position.
- **Failed attempts:** Restoring the name was rejected: the row would be read by the new table's columns.
- **Tests:** `MqttConnectorTest.ReportsTheCommandsOfDroppedAndRedefinedTables`, and
  `tests/repro/connector_replaced_table_loses_commands.py`.
- **Cost:** None.
