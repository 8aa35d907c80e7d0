# A backward step hid the revocation of a block's lock

- **Found by:** the model tester that followed the other testers' leads.
- **How it showed:** A statement returned 1,100, although every committed state has 1,000.
- **Cause:** Revocations were found by deadline, which the step had shifted.
- **Fix:** That of [history_resent_read_keeps_lock](history_resent_read_keeps_lock.md).
- **Tests:** `engine.LockLifetimeTest.BackwardStepHidesNoRevocation`; script `history_backward_step_hides_revoked_lock`.
- **Cost:** That of [history_resent_read_keeps_lock](history_resent_read_keeps_lock.md).
