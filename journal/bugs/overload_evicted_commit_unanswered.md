# A resent request got no answer once its record was evicted

- **Found by:** a model tester of the overload fixes.
- **How it showed:** A client's answers were lost while 24,000 minor calls aborted. Its commit ended as `outcome_unknown`, although `get_outcome` reported it.
- **Cause:** Only the outcome stream had the answer.
- **Fix:** An abort is answered from its retained status. A commit needs its result too, so every replica keeps the decision of an evicted commit until its
  deadline, within an eighth of `outcome_retention_bytes` and by criticality.
- **Rejected:** Answering a commit from its status, which would report no rows and 0 affected rows.
- **Tests:** `engine.OutcomeLookupTest.ResentRequestGetsItsEvictedAnswerFromTheNextLeader`; script `overload_evicted_commit_unanswered`.
- **Cost:** 2 MiB by default. Retention stays finite: beyond that budget, or after a checkpoint was loaded, only `get_outcome` has the commit.
