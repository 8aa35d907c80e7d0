# An emptied shard stopped the clients of its healthy sibling

- **Found by:** the model tester for combinations of operations.
- **How it showed:** No reading could be published, and half of the trips on the sibling failed.
- **Cause:** The client chose the empty shard for its catalog and for transactions.
- **Fix:** A leader with a conflict, or in a recovery, reports an outage in `LeaderInfo::error`, and has the role `awaiting_recovery`. The
  client skips such a shard, and a new client waits for the sibling before it is connected.
- **Tests:** `EmptySiblingTest.ClientsUseTheHealthyShard`, and `tests/repro/cluster_emptied_shard_blocks_healthy_shards.py`.
- **Cost:** None.
