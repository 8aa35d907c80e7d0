# A failed batch stayed half applied

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** `executemany` in autocommit mode kept the rows before a duplicate key.
- **Cause:** Each Execute outside a block committed by itself, although the protocol makes everything before a Sync
  one transaction.
- **Fix:** An Execute that is not followed by Sync opens an implicit block, which the Sync ends. DDL ends it too,
  because a block cannot have both.
- **Tests:** `interfaces.driver_values` (`test_batch_is_one_transaction`).
- **Cost:** A batch has the limits of one transaction, takes locks, and reports a conflict instead of restarting.
  Input beyond one transaction (COPY, DDL over 1 MiB) is still applied in parts, and readings are published at once.
- **After an independent test:** psycopg 3.1 lost an error that answered Sync, even 08007. The commit now answers the
  last Execute. A leading SET opens the block too (`test_failed_commit_of_a_batch_keeps_its_error`,
  `test_set_local_applies_to_its_pipeline`; script `gateway_batch_commit_error_breaks_psycopg`).
