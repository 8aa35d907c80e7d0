# A small catalog query exhausted the gateway

- **Found by:** the model tester for the gateway.
- **How it showed:** Each level of nested `unnest` doubled the time and memory.
- **Cause:** Its argument is translated twice.
- **Fix:** The translation fails once all its subexpressions total 8 MiB.
- **Tests:** `interfaces.driver_values` (`test_nested_catalog_query_is_refused`); script
  `gateway_catalog_query_exhausts_memory`.
- **Cost:** None.
