# A read at a shard with a fast clock blocked the other shards

- **Found by:** The model tester for clients.
- **How it showed:** One shard's clock was 5 s ahead. After a client had read there, all its trips at the healthy shard aborted.
- **Cause:** The timestamp of every commit became the one that each home shard must follow, so that the client reads its own writes.
- **Fix:** A `read_only` transaction has no write to follow, so its timestamp is only a hint, as at a site with one shard.
- **Limit:** A transaction without `read_only` still blocks the siblings. An answer does not say whether it wrote: its vote time can be 0 for a writer too, and
  a wrong guess would hide the client's own write.
- **Tests:** `HealthyShardTest.ReadAtAShardWithAFastClockBlocksNoSibling`, for each shard, and the script.
- **Cost:** After such a read, the client's next one at a sibling can see an earlier state.
