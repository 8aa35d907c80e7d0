# `COPY ... NULL -9999` loaded zeros as NULL

- **Found by:** the model tester for the clients.
- **How it showed:** Measured zeros became NULL, and the marker a value.
- **Cause:** libpg_query omits integers that are not positive, and only constants were repaired, not option values.
- **Fix:** Option values are repaired from their tokens too.
- **Tests:** `interfaces.driver_values` (`test_negative_number_is_a_null_marker`); script
  `sql_copy_negative_null_marker`.
- **Cost:** None.
