# A role without rights evicted all outcomes

- **Found by:** the model tester for the clients.
- **How it showed:** Thirty denied calls of 1 MB by a dropped role made `get_outcome` of a recent commit
  `not_retained`.
- **Cause:** Every aborted request that was not read-only was logged with its arguments.
- **Fix:** An abort is not logged if its reason is `permission_denied` or its role has no privilege to write. The
  answer is remembered for the term, as a refusal is.
- **Rejected:** Logging them without arguments: 240,000 small denials evict as much.
- **Tests:** `engine.WithdrawnRightsTest.RequestWithoutTheRightToWriteIsNotRetained`; script
  `client_dropped_role_evicts_outcomes`.
- **Cost:** Denied requests are no longer on the outcome stream.
