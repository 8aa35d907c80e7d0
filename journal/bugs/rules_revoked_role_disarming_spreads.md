# A revoked role's disarming spread from a site that was cut off

- **Found by:** the model tester for the docs.
- **How it showed:** After `REVOKE ARM`, the role disarmed a rule at a site that had not heard of it. After the repair, the rule was
  disarmed at every site.
- **Cause:** Only the home checked the privilege.
- **Fix:** A leader notes when it adopts each change of the arming rights. It rejects a change that is more than 2 x `max_clock_error`
  later than a loss of the right, once its catalog is as new as the sender's. It then logs a change without a role that restores the
  earlier state, so that all sites converge. Sites keep and send up to 16 superseded changes of a rule: otherwise a repeated call after
  the `REVOKE` would undo the same call from before it.
- **Not chosen:** Checking against the present catalog alone loses a disarming that was acknowledged before the `REVOKE`, and one by a
  role that the receiver does not know yet.
- **Still open:** The times last for one term. If every site that knew the `REVOKE` has changed its leader since the call, the change spreads.
- **Tests:** `engine.ArmingConfirmationTest.Disarming*`; script `rules_revoked_role_disarming_spreads`.
- **Cost:** A snapshot has the superseded changes as items with sequence 0. `ArmingPage` has two more fields.
