# Many cursors fell behind hidden records, and got false gaps

- **Found by:** the model tester for the clients.
- **How it showed:** With 200 cursors and 10,000 hidden changes a second, most cursors had missed records after 25
  s.
- **Cause:** Each cursor scanned the same records, and all shared a budget of 512,000 records a second.
- **Fix:** A pass scans the new records once, and keeps the newest of each table or procedure. A cursor for which
  all of those are hidden moves to the end.
- **Rejected:** One scan for each role: a site with a role for each actuator would gain nothing.
- **Tests:** `engine.ClientCatalogTest.ManyCursorsPassHiddenRecordsBeforeTheyAreEvicted`; script
  `client_cursors_fall_behind`.
- **Cost:** None.
