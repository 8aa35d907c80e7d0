# `$1::date` kept the time of day

- **Found by:** the model tester for the gateway.
- **How it showed:** `DELETE ... WHERE at < $1::date` also deleted that day's rows.
- **Cause:** A text parameter of type date was parsed as a timestamp.
- **Fix:** Only its date is kept, and midnight is resolved in the session's zone.
- **Tests:** `interfaces.driver_values` (`test_date_has_no_time_of_day`); script `gateway_date_cast_keeps_time`.
- **Cost:** None.
- **After an independent test:** the cast also truncated the parameter's other uses, which is now an error, and
  `CAST($1 AS timestamp)` was rejected (`test_cast_of_a_parameter_does_not_change_its_other_uses`; scripts
  `gateway_date_cast_changes_other_uses`, `gateway_cast_to_timestamp_rejected`).
