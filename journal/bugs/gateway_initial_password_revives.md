# The retired initial password worked again

- **Found by:** the model tester for the gateway.
- **How it showed:** After `ALTER ROLE admin PASSWORD NULL`, `admin.password` logged in as a superuser.
- **Cause:** An empty verifier meant both "never set" and "removed".
- **Fix:** Removing the password of `admin` stores the verifier of a random password. The stored form `SUPERUSER
  PASSWORD ''` of an administrator that never had one keeps its meaning, so old catalogs and backups are unaffected.
- **Tests:** `interfaces.login` (`InitialPasswordTest`); script `gateway_initial_password_revives`.
- **Cost:** None. An administrator whose password an earlier build removed cannot be told from one that never had any,
  so the statement must be repeated.
