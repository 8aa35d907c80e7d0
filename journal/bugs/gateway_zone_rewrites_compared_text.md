# A session's time zone changed a text literal

- **Found by:** the model tester for clients.
- **How it showed:** Outside UTC, `CASE WHEN '1970-01-01' = '1970-01-01' THEN NULL ELSE '1970-01-01'::timestamptz END` stored the date.
- **Cause:** A literal counted as a timestamp if a timestamp constant had its position. A folded `CASE` has the position of its first operand.
- **Fix:** The compiler records each literal at the point where it parses it as a timestamp.
- **Tests:** `session.TimeZoneTest`; script `gateway_zone_rewrites_compared_text`.
- **Cost:** One more node for each timestamp literal.
