# A resend could revoke a slot that still accepts commit

- **Found by:** the model that reviewed the code against the Spin models.
- **How it showed:** By the code only. The order of two calls in the leader's poll prevented it.
- **Cause:** `resend_to_shard` sent the revocation of a slot whose promise was logged, but whose stage was still `kUnrevoked`. An acceptance could then commit
  it: the mutation `commit_after_revocation`.
- **Fix:** `send_revocation` skips that stage.
- **Tests:** `txn.DeciderRecoveryTest.AResendSendsNoRevocationWhileAnAcceptanceCanCancelIt`.
- **Cost:** None.
