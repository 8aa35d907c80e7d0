# A site that had missed unrelated DDL served no new client

- **Found by:** the model tester for the clients.
- **How it showed:** A site was cut from the others but not from clients. It answered no readings of a new client,
  and its stream delivered nothing.
- **Cause:** The client demanded the catalog version of its home site.
- **Fix:** A site waits for that version only if its own rejects the readings, which the hash of the column names
  makes safe. A stream takes its tables from any version that has them.
- **Rejected:** Each table's last changing version: it is not stored.
- **Tests:** `engine.ClientCatalogTest.SiteThatMissedUnrelatedDdlServesNewClients`; script
  `client_site_with_older_catalog`.
- **Cost:** It caused [client_lagging_site_loses_accepted_reading](client_lagging_site_loses_accepted_reading.md).
