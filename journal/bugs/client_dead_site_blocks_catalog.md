# A dead site blocked feeds and streams at the others

- **Found by:** the model tester for the clients.
- **How it showed:** A subscription to a dead site stalled the client's other streams and first readings for 10 s.
  So did one row with too many values while the feed's home was down.
- **Cause:** All sites shared one fetch of the tables, and every later call for a table waited behind a row that
  needed a fetch.
- **Fix:** Each site has its own fetch. Once the home site is unreachable, waiting calls use the cached table.
- **Tests:** `engine.ClientCatalogTest.LongRowDoesNotBlockAFeedWhoseHomeStops`, `DeadSiteDoesNotBlockOtherStreams`;
  scripts `client_dead_site_blocks_catalog`, `client_long_row_blocks_feed`.
- **Cost:** None.
