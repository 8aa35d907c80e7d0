# A command of a replaced table went to another breaker

- **Found by:** the model tester for connectors.
- **How it showed:** Directly after a migration that moved the columns, "open breaker 7 of bay 3" was sent to `breaker/3/set`.
- **Cause:** The connector looked the table up by name, in a second catalog cache that could be older than the record. A lookup that took
  over 5 ms skipped the check.
- **Fix:** `Change::definition` has the columns of the record's own table id. The connector compares those with its mapping, and has no
  lookup any more.
- **Tests:** `MqttConnectorTest.ReportsTheCommandsOfDroppedAndRedefinedTables`, and
  `tests/repro/connector_replaced_table_misdirects_command.py`.
- **Cost:** One reference count for each change at the client.
