# Scheduler slice and page faults

36 nodes share fewer cores, and an election starts after 10 ms of silence, so a node that wakes late
looks dead. A storm also grows the heap just when there is no time for page faults. An unprivileged
process cannot use real-time priority, a negative nice value or much `mlock`.

All figures are from a 32-vCPU virtual machine that was running other jobs (load average 25 to 45).

## Time slice

Since Linux 6.12, `sched_setattr` lets any thread shorten its slice, 2.8 ms here by default.
`experiments/wakeup_latency` sleeps 1 ms and works 0.1 ms beside two busy threads on one CPU. Wake-up
delay in ms, over three runs:

| Sleeper's slice | Busy threads' slice | p50 | p90 | p99 |
|---|---|---|---|---|
| 2.8 | 2.8 | 0.08 to 0.10 | 0.10 to 0.11 | 8.2 to 8.5 |
| 0.3 | 2.8 | 0.10 | 0.12 | 5.7 to 7.4 |
| 0.3 | 0.3 | 0.10 to 0.11 | 0.9 to 1.1 | 4.1 to 4.2 |
| 0.1 | 0.1 | 0.10 to 0.11 | 0.9 to 1.7 | 4.1 to 5.1 |

The expectation was a gain at every percentile. Against other programs (row 2) there is a small one.
Among nodes that all have the short slice (row 3) it is a trade: p99 halves and p90 is ten times worse.

`demo-medium` (18 nodes on 6 CPUs), alternating, did not separate the settings. Top-class p99 for seeds
1 to 3 was infinite, 88 and 93 ms with 2.8 ms, and 98, infinite and infinite with 0.3 ms. A third series
with 0.3 ms and no prefault gave 85, 77 and infinite. In both seed 3 runs with 0.3 ms, the nodes got
only 3.9 and 4.6 of their 6 cores. This needs repeating on an idle machine.

The default is 0.3 ms, on the microbenchmark alone: an 8 ms delay is close to the election timeout, and
a 1 ms delay is not. `[process] time_slice_ms = 2.8` restores this kernel's behavior.

## Prefaulting the heap

At startup, the shard's thread allocates, touches and frees 64 KiB blocks, and mimalloc is told to keep
free memory. Page faults of that thread while one node loads 30,000 rows, over three runs:

| Prefaulted | Faults | Anonymous memory afterwards |
|---|---|---|
| Nothing | 3,782 to 3,890 | 20 MiB |
| 16 MiB | 2,616 to 2,706 | 32 MiB |
| 32 MiB (default) | 237 to 244 | 40 MiB |

The first version used 16 MiB and only `mi_option_allow_decommit`. It added 4,300 faults a node to
`demo-medium`, which is the prefault itself, and removed none. There were two causes:

- mimalloc 2.0 returned the memory anyway. The heap's first segment exists before `main` sets that
  option. A very long `mi_option_decommit_delay` applies to it.
- The allocator then used the untouched half of the 32 MiB segment first, so the prefault must cover
  a whole segment.

No effect on latency was measurable under this noise. The cost is that a node's memory never shrinks
below its peak. Transparent huge pages were not tried.

## On a quiet machine

The short slice was a mistake. In `overload.toml` with only the top class admitted, a hot leader was
preempted in the middle of its iterations: 87.9% on time with 0.3 ms, 96.7% with 3 ms, one run each. The
default is now 3 ms.

The heap has since moved to transparent huge pages. One such fault beyond the prefaulted part took 9 to
25 ms and caused elections, so a node turns them off once its heap is mapped.
