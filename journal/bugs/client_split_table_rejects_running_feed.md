# A table's split rejected a running feed

- **Found by:** The model tester for clients.
- **How it showed:** After `DROP` and `CREATE` with a shard column, a feed's rows for the other shards were rejected with `invalid_request`, for as long as its
  home site was down.
- **Cause:** A site took rows for a dropped table if the names matched, and the wrong shard was an invalid request, which refreshes no route.
- **Fix:** At a site with several shards, a publish names its exact table (`kExactTableFlag`), so a replacement refuses it whole. The client then fetches the
  route from that site, and publishes those rows again as part of the same call. For a released client, the wrong shard is now `catalog_changed`.
- **Rejected:** A new field in `Publish`, which version 7 could not decode. The flag is a catalog version that no node reaches, so an old leader stores no such
  row in a replacement either.
- **Tests:** `engine.ReplacedReadingTableTest.FeedFollowsEverySplitWhileItsHomeIsDown`, and the script with `home_down`.
- **Cost:** Two round trips for the rows in flight at a replacement. A later sample can overtake such a row, which is then counted as ignored.
