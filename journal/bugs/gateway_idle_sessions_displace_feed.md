# Leaked sessions displaced a critical feed from the gateway

- **Found by:** The model tester for the fixes of the connectors. It was a regression of an unreleased fix.
- **How it showed:** A role with `max_criticality` 1 leaked sessions. At the limit the gateway closed a busy feed, and refused its next login.
- **Cause:** The [earlier fix](gateway_dropped_role_fills_connection_limit.md) ranked sessions by `max_criticality`, which a feed's role does not need.
- **Fix:** That part is undone: a login displaces only a session of a dropped role.
- **Rejected:** Ranking a role by its tables' rules and its procedures. It would copy the nodes' ranking into the gateway, and still close a session in the middle of a block.
- **Tests:** `interfaces.login`, and the script.
- **Cost:** A role that leaks sessions fills the gateway until it is dropped, which `firmdb sql` can always do.
