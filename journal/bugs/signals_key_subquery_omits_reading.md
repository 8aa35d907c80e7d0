# `IN (SELECT ...)` left a missing reading out of a sum

- **Found by:** the model tester for signals.
- **How it showed:** `line IN (SELECT line FROM corridor)` committed 600 MW instead of 1,200.
- **Cause:** Only `=`, `AND`, `OR` and arrays named keys. Enumerating the forms found more that did not: rows in `IN`, `NOT`, `IS
  TRUE`, `= true`, `IS NOT DISTINCT FROM`, `coalesce`, `CASE`, and correlated subqueries.
- **Fix:** The scan reads what it did, and each listed key inside its ranges must be among its rows. The boolean forms are
  rewritten to `AND`, `OR` and `=`, only to find the names. A correlated subquery that completes a key is rejected in new text.
- **Rejected:** Planning the list as point reads fails beyond 4,096 keys, where the scan works. Removing a correlation would read
  its table at sites that the query does not need.
- **Tests:** `ListedReadingTest` has 26 forms, in three join orders. `tests/repro/signals_key_subquery_omits_reading.py`.
- **Cost:** A few steps for each listed key, and no further read. A stored definition with a correlated subquery keeps its meaning
  until it is replaced. Arithmetic on a key column, and a correlated scalar subquery, name no key.
