# A second `commit()` reported a commit as aborted

- **Found by:** the model tester for the clients.
- **How it showed:** `InvalidRequestError`, which means that nothing was written, with the id of a committed
  transaction.
- **Cause:** The Python object forgot its decision.
- **Fix:** It keeps the decision, and `commit()` repeats it. The error of a statement after the end names no
  transaction, unless the outcome is unknown.
- **Tests:** `interfaces.python_robustness` (`test_repeated_commit_has_the_same_result`); script
  `client_second_commit_reported_aborted`.
- **Cost:** None.
