# A recovered site whose clock had stepped denied a commit

- **Found by:** the model tester for the operator's tools.
- **How it showed:** `get_outcome` answered `no_effect` for a transaction whose rows existed at both sites.
- **Cause:** An id has its deadline in its home's steady time, whose lead the successor had lost.
- **Fix:** The limit of the predecessor's ids also follows the source's steady time and the survivors' timestamps. An id beyond
  every plausible deadline is `not_retained` at a recovered shard.
- **Tests:** `engine.SteppedSiteRecoveryTest.CommitIsNotDenied`; script `operator_recovery_after_clock_step_aborts_commit`.
- **Cost:** While timestamps lead, other clients' lookups of unrecorded ids answer `not_retained` for that much longer.
