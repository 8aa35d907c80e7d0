# Twenty million rows on one shard

## Problem

At 974354f a row with 36 bytes of data took 330 bytes. All replicas stalled together for up to 139 ms as a table grew, an empty replica took 122 s to rebuild, a site's restart over 305 s, and `DROP TABLE` freed 1% of the rows in 25 s.

| Cause, from reading the code | Change |
|---|---|
| A node had 192 bytes, with a 32-byte string for the key. `std::deque` allocated two of them at a time, and copied its block map as it grew | 128 bytes, with 15 of key and 63 of row inline, in chunks of 32 KiB. The free list is threaded through the nodes, so it never grows either |
| The ordered index had a second copy of each key: 40 bytes an entry | It holds only the node's address |
| Three hash buckets a row | At most 2,097,152 more buckets than rows, so tables of up to a million rows are unchanged |
| A snapshot had each row's whole key, timestamp and an unused expiry, in slot order | Key order, with shared prefixes and timestamp differences. A restore inserts at the previous position, without a search |
| The first collection after a restore visited two slots for each restored row, in one step | The count starts at 0 |
| A checkpoint was verified with one read for each 56 KiB | Reads of 4 MiB |
| Dropped rows were found by the general collector, at 16 slots for each log entry | Each poll frees 512 by key range, and a poll comes at least every 0.4 ms until they are gone |

## Options that lost, on paper

| Option | Why not |
|---|---|
| One buffer for key and row, so that either may be long | A row that grows would move its key, and intents hold views of keys |
| Nodes in several sizes | An intent creates the node before the row's size is known |
| An 8-byte key prefix in the ordered index | The table and site fill most of it, and it costs 10 bytes a row |
| Return empty chunks to the allocator | It needs a free list for each chunk. A node never returns memory to the system anyway (`process-tuning.md`), so a dropped table's memory serves only new rows |
| A checkpoint after as many log bytes as its own size, instead of twice as many | It halves the replay, and doubles the checkpoints in a storm |

## Result

One run on a quiet machine: 20 million rows at one site of three replicas, beside 500 protective transactions a second. The figures of 974354f are from another run, which also published 200,000 wide readings a second before the
rebuild and the restart, so those two rows are not like for like. The changes were not measured one by one.

| | 974354f | Now | Goal |
|---|---|---|---|
| Resident bytes a row, on a follower; on the leader | 330 | 146; 158 | 150 |
| Longest gap between the load's commits of 1,000 rows | 139 ms or more | 19 ms, with no election | 2 ms of stall |
| Rebuilding an empty replica | 122 s | 49 s | 30 s |
| Restart of the site | Over 305 s | 36 s | 20 s |
| Rows left 25 s after `DROP TABLE` | 99% | None | None |

The gap between commits includes the transaction's own latency, so it only bounds the stall. The restart took 24 s of the shard thread's CPU time, or 1.2 µs a row. It was not profiled. The likely cause is the log after the last checkpoint,
which during a load can hold two thirds of the rows, each as a vote and an apply record.
