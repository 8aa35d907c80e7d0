# A change that overtook its `GRANT` was hidden

- **Found by:** the model tester for the clients.
- **How it showed:** One script granted `SELECT` and created rules. A rule wrote at another site at once, and the
  actuator there never got the command.
- **Cause:** The stream checked access with its site's catalog, which can be older than the writer's.
- **Fix:** A `Prepare` has the version at which home's catalog last changed a role. A participant that has not
  compiled it logs a `RoleVersionRecord` before its vote. Until it has that version, streams and cursors wait at a
  record that they would hide. The subscription of a dropped role, which skipped records in the same way, now ends
  with `permission_denied`.
- **Rejected:** The writer's catalog version: every DDL would then delay the commands behind a hidden record. A
  field in `ChangeRecord` or the vote: both are stored.
- **Tests:** `engine.ClientCatalogTest.ChangeThatOvertakesItsGrantIsDelivered`, `StreamOfADroppedRoleEnds`; script
  `client_granted_change_skipped`.
- **Cost:** One field in `Prepare`, and one record. After a change of a role, a command behind a hidden record waits
  until its site has compiled that change.
