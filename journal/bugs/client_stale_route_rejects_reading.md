# A feed rejected a valid row of a replaced table

- **Found by:** the model tester for the clients.
- **How it showed:** After another client recreated a table with fewer columns, the first row of an idle feed was
  rejected, however much later.
- **Cause:** The client fetched the table again only for a longer row.
- **Fix:** It does so for any row that does not fit, unless its home site is unreachable. A client that publishes
  also fetches the tables when its home reports a new catalog version. Each site has its own fetch, so a dead site
  delays no other.
- **Tests:** `engine.ClientCatalogTest.IdleFeedUsesTheReplacedTable`; script `client_stale_route_rejects_reading`.
- **Cost:** An idle feed fetches the tables after DDL.
