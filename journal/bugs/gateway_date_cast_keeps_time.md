# `$1::date` kept the time of day

- **Found by:** the model tester for the gateway.
- **How it showed:** `DELETE ... WHERE at < $1::date` also deleted that day's rows.
- **Cause:** A text parameter of type date was parsed as a timestamp.
- **Fix:** Only its date is kept, and midnight is resolved in the session's zone.
- **Tests:** `interfaces.driver_values` (`test_date_has_no_time_of_day`); script `gateway_date_cast_keeps_time`.
- **Cost:** None.
