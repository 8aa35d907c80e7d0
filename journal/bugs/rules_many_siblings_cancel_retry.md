# The writes of many siblings cancelled a retry

- **Found by:** The model tester of the last fixes of retries, whose regression it was
- **How it showed:** Sixteen siblings each subtracted another amount from a column that their parent tests. The failed
  child was never retried.
- **Cause:** The search for the values that a subset of the siblings can have written stops after 10,000 steps, and it
  reaches the value of all of them last. An unexplained value counts as an operator's block.
- **Fix:** The value after all writes is computed separately, in one step for each write.
- **Rejected:** A higher limit, which only moves the failure to 18 siblings and prolongs the leader's step.
- **Tests:** The case `SumOfManySiblings` of `retried_call_test.cpp`, and
  `tests/repro/rules_many_siblings_cancel_retry.py`.
- **Cost:** None measured. With 15 or more such siblings, the value can still be unexplained if one that may have
  written has not.
- **Later:** [Idempotency keys](../idempotency-keys.md) replaced the retry inference, and a table-driven test replaced its scripts.
