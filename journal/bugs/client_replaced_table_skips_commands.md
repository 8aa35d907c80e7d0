# A migration made an actuator's cursor skip commands

- **Found by:** the model tester for SQL and the clients
- **How it showed:** One script dropped a table or procedure, created it again and repeated the `GRANT`. A cursor that
  was behind lost the earlier records without a gap. For procedures, the fix of `client_outcomes_of_dropped_procedure`
  had caused that.
- **Cause:** Access was judged by the present catalog, in which the old id has no grants.
- **Fix:** A role's stored definition lists the objects that it could read or execute when they were dropped. The
  catalog carries that atomically with the drop. Each site also keeps where a name's earlier procedures started in its
  outcome stream.
- **Rejected:** A gap for every record of a dropped object: unrelated actuators would get false gaps. Access by name:
  a new grantee would see the old object's records.
- **Tests:** `ClientCatalogTest.CursorsKeepTheRecordsOfObjectsThatAScriptReplaces`; script
  `client_replaced_table_skips_commands`.
- **Cost:** A setting in role definitions, and a list in a snapshot item, each bounded at 256 earlier objects.
- **After an independent test:** the first version crashed site 0 after a restore. A restore assigns new ids, so a stored
  one came to name an existing table, and an iterator then passed the end of a list. A restore now removes the setting
  (`DroppedObjectsTest`; script `operator_restored_role_crashes_catalog_site`).
  The list also evicted by id, and so lost a long-lived table first. It now keeps the order of the drops (script
  `client_dropped_table_evicted_by_id`).
