# A signal handler made a Python stream drop a record

- **Found by:** the model tester for the clients.
- **How it showed:** A handler raised while `next(stream)` waited. The record that arrived in the next 100 ms was
  never delivered, and the cursor passed it.
- **Cause:** The native call took the record from its queue, and the pending handler raised as soon as the call
  returned.
- **Fix:** The native call only peeks at the event with a given index. Python increments the index and returns, with
  no call in between at which a handler could run. Gaps and errors take the same path.
- **Rejected:** `PyErr_CheckSignals` before taking the record: converting it runs Python constructors, in which a
  handler can run too.
- **Tests:** `interfaces.python_robustness` (`test_signal_handler_that_raises_drops_no_record`); script
  `client_signal_drops_record`.
- **Cost:** One allocation for each event; not measured.
