# A dropped role's sessions filled the gateway

- **Found by:** The model tester for the gateway.
- **How it showed:** Idle sessions of a dropped role kept out the administrator and a dispatcher of criticality 15 until the gateway was restarted.
- **Cause:** One counter served all roles.
- **Fix:** `SessionLimit` refuses a login only if no session belongs to a dropped or less critical role, and otherwise closes the least critical one that has
  been idle longest. TCP keep-alive ends a dead host's sessions after two minutes.
- **Rejected:** Reserved slots for administrators, which would not help the dispatcher.
- **Tests:** `interfaces.login`, and the script.
- **Cost:** Two clock reads for each read of a socket. A displaced session sees a closed connection.
