# `ADD COLUMN` stopped a gateway feed to an isolated site

- **Found by:** the model tester for SQL and the clients
- **How it showed:** An unchanged `INSERT` of readings failed for a cut-off site until the repair, while a native feed
  went on.
- **Cause:** The gateway filled in the new column's default, so the site waited for the catalog that has the column.
- **Fix:** The gateway omits trailing added columns in which all rows have the default.
- **Tests:** `ReadingPublisherTest.*`; script `gateway_added_column_stops_isolated_feed`.
- **Cost:** None.
