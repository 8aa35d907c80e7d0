# Open: a revoked role's disarming spreads from a site that was cut off

- **Found by:** the model tester for the docs.
- **How it showed:** After `REVOKE ARM`, the role disarmed a rule at a site that had not heard of it. After the
  repair, the rule was disarmed at every site.
- **Cause:** Only the home checks the privilege.
- **Fix:** None. One was built in 3bfb78d and undone: each leader noted when it adopted a loss of the right, rejected
  later changes, and logged one that restored the earlier state. The model tester for firings showed that it re-armed
  validly disarmed rules everywhere, which trips a line under work. A site that had skipped the version with a GRANT
  took the role for one that never had the right, and the restoring change superseded valid ones that the receiver had
  not seen. A next attempt should store the authorizing catalog version in the change, and spread a tombstone for that
  one change.
- **Rejected:** Checking against the present catalog alone, which loses a disarming that was acknowledged before the
  `REVOKE`.
- **Tests:** script `rules_revoked_role_disarming_spreads`, expected to fail. `rules_returning_site_undoes_disarming`
  and `rules_rejected_disarming_undoes_valid_one` show what a fix must not do.
- **Cost:** None.
