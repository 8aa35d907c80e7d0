# A catalog of 100,000 rules

## Problem

The catalog was one log record and one message of at most 2 MiB, about 12,000 rules. Every change logged,
sent and compiled all of it, and every client fetched all of it.

## Options

| Stored form | Verdict |
|---|---|
| Pages of definitions by id range | Ids are never reused, so the list of pages grows without bound. |
| A fixed number of pages by hash | Every script of a few thousand rules rewrites every page. |
| A log of changes as opaque bytes | Chosen. Logging, copying and checkpoints share one 48 KiB chunk type, and the shard's thread decodes nothing. Site 0 rewrites the log when half of it is obsolete. |

The first two were rejected by argument. A compiled rule names its procedure instead of pointing to it, so
versions share rules, and copy only the index partitions that they change. Tables and procedures are still
compiled again for each version.

## Results

```sh
build/bin/firmdb up --sites 3 &
PYTHONPATH=build/python experiments/large_catalog/load_rules.py
```

Nine nodes on tmpfs, on a 32-vCPU virtual machine that was running other jobs. Critical calls have a 100 ms
deadline. Restart is the time from starting all nodes to the first commit.

| Load average | 100,000 rules, s | Critical calls failed | p99 ms, idle / meanwhile | Elections | Restart, s |
|---|---|---|---|---|---|
| 15 to 20 | 39 | 39 of 8,016 | 3.9 / 28 | 8 | 5.4 |
| 24 | 47 | 65 of 8,659 | 7.8 / 61 | 3 | Not run |
| 29 to 32 | 39 | 19 of 9,341 | 5.3 / 7.9 | 2 | 4.5 |
| 50 to 72 | 53 | 70 of 7,720 | 7.6 / 84 | 38 | 9.2 |

One more `CREATE RULE` takes 20 to 23 ms both before and after. A node then uses 410 MiB.
[ingest.md](ingest.md#cost) has the cost of a reading.

**The goal of no election is not met on this machine.** In the second run, `perf` showed no shard thread
busy for more than 2.5 ms, but `schedstat` showed 20 run queue waits of 8 to 88 ms. Nine nodes compile at
once at the priority of the shard threads. A lower priority, an idle machine and separate machines were not
tried.

## Wrong guesses

- Keeping 128 versions looked free, because they share rules. But a large script copies every index
  partition, and a node grew to 1.1 GiB. The cache now counts the copied entries.
- Shard threads stalled for up to 11 ms in huge-page faults despite the prefaulted heap. The likely cause is
  that mimalloc gave the emptied segments to the compiling threads; the faults disappeared once the shard's
  thread kept a block in each.
- A typical catalog compiles in milliseconds, but 100,000 rules take seconds, and a restarted node can
  win an election meanwhile. It now reports a warning, and hands over after 250 ms.
