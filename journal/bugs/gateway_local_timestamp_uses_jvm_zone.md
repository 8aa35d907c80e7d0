# JDBC's `LocalDateTime` was stored in the JVM's zone

- **Found by:** the model tester for the clients.
- **How it showed:** 10:00 was stored as 09:00 UTC in a UTC session.
- **Cause:** JDBC appends its own offset to a `timestamp` parameter. PostgreSQL ignores it, and the gateway applied
  it.
- **Fix:** The offset is ignored, and the time is resolved in the session's zone.
- **Tests:** `interfaces.driver_values` (`test_local_timestamp_ignores_an_offset`); script
  `gateway_local_timestamp_uses_jvm_zone`.
- **Cost:** None.
