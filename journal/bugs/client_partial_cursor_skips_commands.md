# A cursor that only some shards had skipped the others' commands

- **Found by:** the model tester for clients.
- **How it showed:** A shard was down during the creation or the drop of a cursor. The next subscription delivered some commands, and
  reported no gap.
- **Cause:** A shard that lacks the cursor creates it at the end of its stream, and nothing compared the shards.
- **Fix:** At a site with several shards, a new cursor is unconfirmed, and stores a token of the request that created it. The client
  confirms it before the stream is live, if this request created it at every shard. Any other unconfirmed cursor starts with a gap, whose
  acknowledgement confirms it.
- **Failed attempts:** Comparing only the shards' answers was rejected: a crash before the acknowledgement would lose the gap, and a
  failover during the creation would invent one.
- **Tests:** `PartialCursorTest`, and `tests/repro/client_partial_cursor_skips_commands.py`.
- **Cost:** One more round trip at the creation. Two processes that create one cursor at the same instant can get one needless gap.
