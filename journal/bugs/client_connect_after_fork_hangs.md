# A new client could hang after `fork()`

- **Found by:** the model tester for SQL and the clients
- **How it showed:** If another thread of the parent was connecting, about one child in 2,000 never finished its own
  connection.
- **Cause:** The child inherited a lock of OpenSSL without its holder.
- **Fix:** `fork()` first waits, for up to a second, until no client thread is in OpenSSL.
- **Tests:** `OpenSslLifetimeTest`; script `client_connect_after_fork_hangs`.
- **Cost:** `fork()` waits for the clients' threads, and pauses them while it runs.
