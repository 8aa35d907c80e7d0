# A forked Python process hung on an inherited client

- **Found by:** the model tester for the clients.
- **How it showed:** A call never returned, and neither did dropping the client.
- **Cause:** The child lacks the threads that calls and the destructor wait for.
- **Fix:** In another process, a call on a client, transaction, stream or scan raises `InvalidRequestError`, and the
  object is not destroyed. The C++ manual states the same rule, which the library does not check.
- **Tests:** `interfaces.python_robustness` (`test_forked_process_gets_errors_and_can_connect`); script
  `client_fork_hangs`.
- **Cost:** One `getpid` for each call.
