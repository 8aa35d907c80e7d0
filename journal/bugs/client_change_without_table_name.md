# A change of an existing table had no table name

- **Found by:** the model tester for the clients.
- **How it showed:** An actuator that connected before `CREATE ROLE` got its backlog with `table == ""`, which means
  dropped.
- **Cause:** An unknown role got a catalog without definitions but with the real `next_id`, and the client takes a
  missing lower id for a dropped table.
- **Fix:** That reply has the initial `next_id`.
- **Tests:** `engine.ClientCatalogTest.ClientThatPrecededItsRoleNamesTheTable`; script
  `client_change_without_table_name`.
- **Cost:** None.
