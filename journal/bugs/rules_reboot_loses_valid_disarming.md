# A disarming with a future date does not spread after a `REVOKE` and a reboot (open)

- **Found by:** the model tester for the clock and arming fixes.
- **How it showed:** A role disarmed a rule at a cut-off site whose clock was ahead. The site went down, the role lost its right, and the site returned after a reboot. The others kept the rule armed.
- **Why no fix exists:** The date is wrong, so only the change's age shows whether it preceded the `REVOKE`, and that age includes the downtime. Take a downtime of D without a
  step, in which the `REVOKE` falls. A downtime of nearly 0 with a forward step of D, after a `REVOKE` that preceded the change, gives the site the same input. The first
  change must spread, and the second must not.
- **Failed attempt:** Counting the downtime by the wall clock [spread a revoked role's disarming](rules_revocation_loses_valid_disarming.md), which turns protection off without authority.
  As it is, the caller is told that the other sites have not confirmed the change, and `firmdb status` warns.
- **Tests:** script `rules_reboot_loses_valid_disarming`, an expected failure.
