# The manual's alert missed a node's first failures

- **Found by:** The model tester for the operator's tools, with Prometheus 2.42.
- **How it showed:** Five criticality-15 transactions failed at a node that had run none, and the alert had no result.
- **Cause:** The series first appeared with the value 5, so its rate was 0.
- **Fix:** `firmdb_transactions_total` always has all 48 series.
- **Tests:** `MetricsTest.TransactionCountsExistBeforeTheFirstOutcome`. The script needs Prometheus, and is not in the
  project.
- **Cost:** Up to 48 more samples for each node.
