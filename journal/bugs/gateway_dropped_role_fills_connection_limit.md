# A dropped role's sessions filled the gateway

- **Found by:** The model tester for the gateway.
- **How it showed:** Idle sessions of a dropped role kept out the administrator and a dispatcher of criticality 15 until the gateway was restarted.
- **Cause:** One counter served all roles.
- **Fix:** `SessionLimit` refuses a login only if no session belongs to a dropped role, and otherwise closes such a session. It first [displaced less critical roles too](gateway_idle_sessions_displace_feed.md).
  TCP keep-alive ends a dead host's sessions after two minutes.
- **Rejected:** Reserved slots for administrators, which would not help the dispatcher.
- **Tests:** `interfaces.login`, and the script.
- **Cost:** A displaced session sees a closed connection.
