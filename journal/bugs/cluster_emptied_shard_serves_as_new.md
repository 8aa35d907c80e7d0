# An emptied first shard served as a new cluster

- **Found by:** the model tester for combinations of operations.
- **How it showed:** In a cluster of one site, it accepted a schema script, counted 0 of 4 rows, and acknowledged an insert.
- **Cause:** Its own site counted as a majority that overruled the sibling.
- **Fix:** A sibling's objection is never overruled. The first definitions also need every sibling, so a stopped one cannot be missed.
- **Tests:** `SoleSiteTest.ErasedFirstShardAcceptsNoDefinitionsWithOrWithoutItsSibling`, and
  `tests/repro/cluster_emptied_shard_serves_as_new.py`.
- **Cost:** A new cluster needs all shards of site 0 for its first definitions.
