# COPY took a data row for a blank header

- **Found by:** the model tester for the gateway.
- **How it showed:** With `HEADER` and a first line of `,,`, the first row was dropped without a message.
- **Cause:** Blank records were skipped before the header was read.
- **Fix:** After blank lines, a record with a valid value in a column that is not text is a row.
- **Rejected:** Always taking the first line as the header, which breaks files with a blank line above it.
- **Tests:** `interfaces.driver_values` (`test_blank_header_is_the_header`); script `gateway_blank_header_drops_row`.
- **Cost:** None.
