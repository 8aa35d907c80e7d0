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

## Catalog changes as built

A DDL script produces one new catalog version, which each site adopts atomically. A firing and all of
its descendants use the version at which the rule fired. A node keeps the 128 latest versions that it
compiled, or as few as 4 if they differ by more than 16 MiB of memory. A node that has skipped a version uses the next one, if no
procedure was compiled in between. A firing of any other version aborts with `catalog_changed`, as does any use of a dropped table.

A client's transaction uses the version at its start. It aborts with `catalog_changed`, and can be repeated, in these cases:

| Transaction | Change before its commit is proposed |
|---|---|
| One that writes | A rule of a written table |
| A block with children that have not run yet | A rule of any durable table, or any procedure |
| A block that writes a table with rules, or calls a procedure afterwards | Any procedure is replaced or dropped |
| A block that arms or disarms a rule | That rule is dropped |

A single statement counts as a block if it has locking reads, or starts to read after the change.

A change costs time in proportion to the rules that it changes. Changing a procedure or a durable table's
rule, or altering or dropping a table, also compiles all procedures again, and `ADD COLUMN` the table's `UPDATE` rules that have an `OLD` row. With 100,000 rules on three sites of one
32-vCPU machine (`experiments/large_catalog/load_rules.py`):

| | Measured |
|---|---|
| Creating them from one file | 27 s |
| One more `CREATE RULE` | 20 ms |
| Memory of a node | 410 MiB |
| Restart of all nodes | 4.5 to 9.2 s |

Every node compiles the rules at a low priority, and serves the previous version meanwhile. On that machine,
the load caused no election, and none of 9,078 critical calls failed. These still wait for a compilation, up to about
a second for a script of 1 MiB: the client that sent it, a newly elected leader, and a child from a site that
has finished first.

A restarted node reports a warning until it has compiled
the catalog; wait for that to clear before restarting the next. Until then it
[leads only if no other replica can](../docs/replication.md#failover).
