# A site with several shards, as clients see it

## Problem

Every request named a site and went to one leader, and a stream was one log's numbering. With several shards a client must choose a home, split publications, and present several
streams through an interface whose position is one 64-bit number. Programs that follow the manual, and sites with one shard, had to stay as they were.

## The home of a transaction

| Option | Verdict |
|---|---|
| Always the first shard | A write to unsplit tables commits at one shard. But all clients' work binds one thread, and that shard's failure stops every transaction. |
| One random shard for each client | Fewer sessions. One busy client still binds one thread. |
| Derive the owner from the arguments | The id, which names the home, is returned before the procedure is known to the client; it would need every compiled program. |
| Each shard in turn, or the caller's `home_shard` | Chosen. A shard without a leader is skipped. It costs a session with every shard of the home site. |

Each home shard has its own clock estimate, because siblings can see a step at different times and the id holds the deadline in the home's steady time. The timestamp that orders a client's transactions is shared.

## Merging the streams

| Order | Verdict |
|---|---|
| By timestamp | The same for all subscribers, so one number could resume it. But each record waits for the slowest shard's heartbeat (50 ms), and a dead shard blocks every command. |
| By arrival | Chosen. |

| Numbering | Verdict |
|---|---|
| Each shard's own numbers | Stable, but not ascending: "acknowledge all up to N" and "ignore what is not above the last" both break. |
| The sum of the positions, modulo 2^61 | Built first. Consecutive, and continuous across a resumed cursor. But no number could ever resume a stream. |
| The first shard's number plus the others' record counts | Chosen. The same properties, and it is the first shard's own number while the others are empty: at a site with one shard, and for the changes of a site that splits only readings. |

A sum cannot be split again. It bounds each position from below, so a resume without loss is possible, but it would repeat up to (shards - 1) times the backlog, and an old command is a false trip. So `start_sequence`
fails once a sibling has a record, and `start_position` carries the vector. For a cursor, the client keeps the runs in which it merged since the last acknowledgement. If two subscriptions of one client have numbered
differently, an acknowledgement takes the lower position at each shard. Forgetting the older order would be exact more often, but a late acknowledgement from it would then pass unprocessed records.

A stream starts only when all shards have answered, because its first number needs all positions. An actuator that restarts while one shard has no majority therefore waits.

**Wrong guess:** that the MQTT connector needed no change. Its devices ignore a `sequence` that is not above their last, and its standby recognizes the primary's messages by their bytes. Merged numbers differ between two
subscribers as soon as any sibling has a change, even a hidden one. It now publishes the first shard's own number, and refuses a split command table.

## Scans, backups and system tables

A page of a scan has the next page of every unfinished shard. Cutting it at the lowest next key would keep key order, but discards up to all but one shard's rows when one value of the shard column has many.
The first page is read twice, because the timestamp must be the latest of all shards. A backup describes each shard, compares each one's incarnation, and sends episodes to all shards of a site, which keep their own.
So nothing in the file depends on shard counts.

A `shard` column would have changed `SELECT *` and `COPY` at every site. Numbered rows get a range for each shard instead. Interleaved numbers were rejected: `sequence > last` would seem to work, and silently skip the slower shards' events.

A client with an outdated cluster file would have read only the shards that it knew, without an error. Each leader now reports its site's shard count.

## The generator

hub.toml with one replica and 4 or 8 shards, on a machine with a load of 40 to 60, so these are CPU times and not limits.

| Change | Before | After |
|---|---|---|
| The hub's streams on two threads of their own | | 1.6 us for each outcome, so about half a core at 250,000 actions/s |
| A cycle of sensors by phase instead of a heap, and the feed on two more threads | One thread at 0.60 cores with 50,000 actions/s offered; the heap was 16% of it | 0.32, 0.21 and 0.12 cores with 250,000 offered |
| Loading each shard's rows at that shard, concurrently | 85 s, with 4 shards | 14 s, with 8 |

The second row's two changes were not measured apart. Whether the send lag stays below 5 ms needs a quiet machine.

## Open: shards on one narrow link

`tests/repro/network_shards_overfill_narrow_link.py` has three shards behind 4 Mbit/s, and 100 trips with 150 ms each. Two runs each, on a loaded machine:

| Beside the trips | Table | Missed | Median, ms |
|---|---|---|---|
| A stream with 6 MB of backlog | Unsplit | 0, 0 | 16, 17 |
| | Split | 5, 4 | 57, 57 |
| A query of 1.8 MB at criticality 0 | Unsplit | 0, 0 | 28, 25 |
| | Split | 4, 8 | 60, 58 |

**Wrong guess:** that the shards' repair shares, a third of the link each, were the cause. With 12 lagging streams, dividing them by the shard count halved the records
delivered, and left the median at 60 ms; and a query has no such share. The likely cause, which was not confirmed, is the congestion window. A session that halves its rate
still sees the delay of its siblings' bytes, and takes it for a longer route. The senders are separate processes, so a fix needs a budget that the receiver divides.
