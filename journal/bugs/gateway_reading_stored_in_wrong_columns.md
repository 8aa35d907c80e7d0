# Readings were stored in the wrong columns of a replaced table

- **Found by:** the model tester for the gateway.
- **How it showed:** After `DROP TABLE` and `CREATE TABLE` with two columns swapped, an `INSERT` or `COPY` stored
  900 MW as 900 Hz, and a rule tripped.
- **Cause:** The session built positional rows from its cached catalog, and `Publish` named only the table.
- **Fix:** `Publish` has a hash of the names of the columns that its rows were built for, and a site refuses another
  with `catalog_changed`. A session passes its column names through `publish_columns`. A refused `INSERT` is
  evaluated once more with a fetched catalog; a `COPY` fails.
- **Rejected:** The table id: it also refuses rows for a replacement with the same columns, and a restore gives a
  table another id.
- **Tests:** `engine.ClientCatalogTest.ReadingInFlightIsNotStoredInOtherColumns`, `interfaces.replaced_table`;
  script `gateway_reading_stored_in_wrong_columns`.
- **Cost:** Three fields in `Publish`. For up to 50 ms after another client replaces a table by one with other
  columns, one `publish_readings` call can be rejected.
