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
versions share rules, and copy only the index partitions that they change.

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

**The goal of no election was not met in these runs.** In the second run, `perf` showed no shard thread
busy for more than 2.5 ms, but `schedstat` showed 20 run queue waits of 8 to 88 ms. Nine nodes compile at
once at the priority of the shard threads. A lower priority, an idle machine and separate machines were not
tried.

## Compiling beside critical work

The same experiment on a quiet machine, one run each:

| Change | 100,000 rules, s | Critical calls failed | p99, longest in ms | Elections |
|---|---|---|---|---|
| None | 30 | 11 of 8,101 | 10.3, 103 | 1 |
| Compile at nice value 10; share unchanged tables and procedures | 30 | 14 of 8,583 | 12.0, 107 | 1, before the load |
| Announce only the compiled version to clients | 27 | 0 of 9,078 | 3.4, 7.7 | 0 |

I had blamed the CPU for the failed calls. But the leader announced the logged version, the client then required
it, and its calls waited for another client's script to compile.

The first change matters where nodes share CPUs: [late-locks.md](late-locks.md). `SCHED_IDLE` would yield more,
but a saturated node would never finish, and an unprivileged thread cannot raise its priority again. Procedures
point to each other and to tables, so they are shared all together or not at all.

## Wrong guesses

- Keeping 128 versions looked free, because they share rules. But a large script copies every index
  partition, and a node grew to 1.1 GiB. The cache now counts the copied entries.
- Shard threads stalled for up to 11 ms in huge-page faults despite the prefaulted heap. The likely cause is
  that mimalloc gave the emptied segments to the compiling threads; the faults disappeared once the shard's
  thread kept a block in each.
- A typical catalog compiles in milliseconds, but 100,000 rules take seconds, and a restarted node can
  win an election meanwhile. It now reports a warning, and hands over after 250 ms.
