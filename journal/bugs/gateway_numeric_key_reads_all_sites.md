# A key passed as a decimal scanned every site

- **Found by:** the model tester of the gateway's fixes.
- **How it showed:** With site 2 down, an `UPDATE` of one row at site 0 was refused if the driver declared its key as `numeric`.
- **Cause:** The gateway had begun to honor that type. The key column was then cast for the comparison, which made it no key condition.
- **Fix:** An equality or a bound of any number type restricts an integer key. It is converted exactly when it is evaluated. A double of 2^53 or
  more equals several bigints, so it reads a range and stays a filter.
- **Tests:** `sql.Types/NumberKeyTest`, `sql.NumberKeyTest`; script `gateway_numeric_key_reads_all_sites`.
- **Cost:** Such a procedure has no write template, and an update of a `bigint` key by a double reads its row.
