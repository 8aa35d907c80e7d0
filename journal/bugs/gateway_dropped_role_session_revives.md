# A dropped role's session became a later role of that name

- **Found by:** the model tester for the gateway.
- **How it showed:** After `DROP ROLE` and `CREATE ROLE`, the old connection had the new role's privileges.
- **Cause:** The session was bound to the role's name.
- **Fix:** `Hello` carries the id of the definition whose password was proved, and `shard::Login::find_role` compares
  it for every request.
- **Tests:** `interfaces.login` (`test_session_does_not_become_a_later_role_of_its_name`); script
  `gateway_dropped_role_session_revives`.
- **Cost:** One field in `Hello`.
