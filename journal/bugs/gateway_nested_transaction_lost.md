# A nested block ended with no error and no commit

- **Found by:** the model tester for the gateway.
- **How it showed:** psycopg only logs a refused `ROLLBACK TO` and then sends `COMMIT`, which got the tag `ROLLBACK`
  and no error.
- **Cause:** PostgreSQL's silent `COMMIT` of a failed block assumes that the application has seen the failure.
- **Fix:** A block remembers a refused `ROLLBACK TO`, and its `COMMIT` fails with 40000.
- **Tests:** `interfaces.driver_values` (`test_commit_reports_a_block_that_a_savepoint_could_not_save`); script
  `gateway_nested_transaction_lost`.
- **Cost:** None. Savepoints remain unsupported.
