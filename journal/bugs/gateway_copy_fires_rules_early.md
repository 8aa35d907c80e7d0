# COPY fired rules on a part of its rows

- **Found by:** the model tester for the gateway.
- **How it showed:** An `immediate` rule saw 258 of 600 rows, and committed a false alarm.
- **Cause:** COPY sent an INSERT for each 1,000 values, and rules fire at the end of a statement.
- **Fix:** In a block, COPY is one INSERT. Outside one, so is any input within the limits of a transaction. If a batch
  of a larger input has an unknown outcome, that decides the SQLSTATE.
- **Tests:** `interfaces.driver_values` (`CopyTest`); script `gateway_copy_fires_rules_early`.
- **Cost:** COPY in a block is also bounded by one request: 1 MiB and 65,535 values.
