# A lagging site stored an accepted reading in a dropped table

- **Found by:** the tester who verified the client fixes. It was a regression of `client_site_with_older_catalog`.
- **How it showed:** A table was replaced by one with the same column names while a site was cut from the others. That
  site accepted a reading for the new table. After the repair the reading was missing, and its rule had not fired.
- **Cause:** A request identified its table only by the name and the hash of the column names.
- **Fix:** The hash includes the table's id. A site whose catalog is older than the client's defers the request unless
  the ids are equal. Any other site still accepts rows that were built for an earlier table with the same columns.
- **Tests:** `engine.ClientCatalogTest.SiteThatMissedAReplacementStoresTheReadingInTheNewTable`; script
  `client_lagging_site_loses_accepted_reading`.
- **Cost:** Such readings wait for the catalog. The id shares the hash's 32 bits, so the computed chance that other column
  names match rises from 1 in 2^32 to the number of ids ever assigned in 2^32.
