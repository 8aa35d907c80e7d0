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

The gap between commits includes the transaction's own latency, so it only bounds the stall. The restart took 24 s of the shard thread's CPU time, or 1.2 µs a row.

## Where a restart and a rebuild spend their time

Three million rows beside 500 protective transactions a second, on a host with a load average of 40 to 55 on 32 cores. CPU time and the wait for a CPU are those of the shard's thread. Each line is one run, before the changes below.

| Case | Phase | Seconds | CPU | Waiting for a CPU | The rest |
|---|---|---|---|---|---|
| Restart, no checkpoint | Scan 56 MiB of log, and elect | 1.6 | 0.2 | 0.3 | Disk, election |
| | Replay 3 million rows | 4.7 | 2.7 | 1.5 | Segment reads |
| Rebuild, no checkpoint | Receive and apply the log | 4.4 | 2.7 | 1.2 | Preallocation |
| Restart, checkpoint of 164 MiB | Verify it, and scan the log | 1.0 | 0.3 | 0 | Disk |
| | Restore 2 million rows | 3.7 | 2.2 | 0.1 | Reads, none of which overlapped the restore |
| | Replay 1 million rows | 1.0 | 0.8 | 0 | |
| Rebuild, the same checkpoint | Receive it | 4.3 | 0.9 | 0.1 | 40 MiB/s, against `catch_up_bytes_per_second` of 48 |
| | Restore 2 million rows | 3.2 | 2.3 | 0.1 | Reads |
| | Apply 1 million rows | 0.9 | 0.8 | 0 | |

I expected the decoding of vote and apply records to make the replay slow, and a restore to be much cheaper. Both cost about 1 µs a row, and the largest part of both is cache misses in the rows' hash index. In a replay, `split_bucket` had 26% of the process's samples, the
lookups 12% and decompression 1%. With a checkpoint, the lookup had 23% of the thread's samples and `split_bucket` 17%. So more frequent checkpoints would gain little.

| Change | Before | After | Measured on |
|---|---|---|---|
| The next batch of chunks or entries is read while the current one is used | 0.9 s (0.5 to 1.5) | 0.5 s (0.2 to 1.0) | A restore's time outside CPU time and waits for a CPU. Medians of 8 and 13 restores |
| A restore prefetches the buckets and first nodes of a group of rows | 531, 451, 551 ns | 367, 304, 401 ns | CPU time of `StableMap::find_or_insert` for 10 million new keys. In a cluster, the gain by itself was within the noise |
| A split prefetches the chains of the next buckets | 484, 526, 555 ns | 397, 428, 406 ns | The same for 20 million, with prefetched lookups |
| All three, restart | 6.5, 6.6, 7.6, 5.6 s | 5.2, 5.5, 6.0, 5.2 s | 2.6 million rows, most in a checkpoint. Alternating runs |
| All three, rebuild | 10.6, 10.5, 8.7, 7.7 s | 7.9, 7.9, 7.0 s | The same |

These were not measured at 20 million rows. The protective load's p99 during those rebuilds was 34 to 43 ms without the read-ahead and 52 to 82 ms with it. With a pause of 2 s between the restart and the rebuild, it was 45 to 86 ms without and 41 to 53 ms with it.
The loaded host leaves open whether the read-ahead costs latency on a shared disk.

| What stands in the way | Design, not built |
|---|---|
| A rebuild receives the whole checkpoint before it restores any of it: 4.3 s, then 3.2 s | A replica that has applied nothing restores each chunk as it stores it, and sets its applied index only once the file is durable. A cancelled transfer needs a way back to the empty state |
| A restart reads the checkpoint twice, first to verify it | Verify during the restore. A corrupt chunk must then lead to the same recovery from the peers as it does at the scan |
| A restore grows the index by splits, which read each row's node at least once more | Store the row count first, and allocate the buckets. It changes the format |
| Rows are on 4 KiB pages, because a huge page's fault stalls the thread (`process-tuning.md`) | Permit huge pages until the replica has caught up |
