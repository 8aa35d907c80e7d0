# A failed Parse kept the previous statement, and `U&` times were read in UTC

- **Found by:** the model tester for the clients.
- **How it showed:** After a failed Parse of the unnamed statement, Bind and Execute ran the previous UPDATE again.
  Outside UTC, `U&'2025-01-01 10:00'` was an hour off.
- **Cause:** The statement was replaced only on success. Only plain strings were checked for local times.
- **Fix:** Parse removes the unnamed statement first. A `U&` literal is checked too, and is an error without an
  offset.
- **Rejected:** The report's third case, CSV `0,  "a"`, where PostgreSQL keeps the spaces. Dropping them is deliberate
  and tested, for files as people type them; the manual now says so, and the script omits that case.
- **Tests:** `interfaces.driver_values` (`test_failed_parse_removes_the_unnamed_statement`,
  `test_unicode_literal_is_not_read_in_utc`); script `gateway_input_deviations`.
- **Cost:** None.
