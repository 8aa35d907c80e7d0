# `ADD COLUMN` stopped a gateway feed to an isolated site

- **Found by:** the model tester for SQL and the clients
- **How it showed:** An unchanged `INSERT` of readings failed for a cut-off site until the repair, while a native feed
  went on.
- **Cause:** The gateway filled in the new column's default, so the site waited for the catalog that has the column.
- **Fix:** The gateway omits trailing added columns that the statement gives no value.
- **Rejected:** Omitting every value that equals its default. An independent test showed that a recreated table then
  stored its own default instead of an explicit value.
- **Tests:** `ReadingInsertTest`; scripts `gateway_added_column_stops_isolated_feed` and
  `gateway_trimmed_value_takes_new_default`.
- **Cost:** None.
