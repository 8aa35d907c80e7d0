# A recovery loaded rows into another table

- **Found by:** the model tester for the operator's tools.
- **How it showed:** The rows of `meter_note` appeared in `trip_command`.
- **Cause:** Rows were loaded by id, and two histories had used the id.
- **Fix:** Both sources compare each table's name, columns and keys with the cluster's, and each rule's name. A warning names a
  table that is not loaded.
- **Tests:** `engine.RecoveryReportTest.TableWithAReusedIdGetsNoRows`; script `operator_recovery_loads_rows_into_other_table`.
- **Cost:** The command fetches the catalog once.
