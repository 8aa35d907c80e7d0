# Thirty-minute soak

## Problem

A benchmark run lasts 20 s, which is too short to show a leak in outcomes, tombstones, row versions or
log segments.

## Method

One run of `firmdb-bench run` on real processes, built near commit 7489c10: 4 sites x 3 replicas on 4
CPUs, with 10,000 readings/s, 1,500 checks/s and a constant 2,500 actions/s for 1,800 s, two thirds of them
from site 1. The data directories were on tmpfs. Resident memory and disk use were sampled every 10 s.

This is **a twentieth of the reference load, on a busy machine**: 32 AMD EPYC vCPUs shared with builds,
at a load average that rose from 13 to over 350. It says nothing about latency or about a real disk.

## Memory and disk

A site's cell lists the resident MiB of its three replicas.

| Time, s | Site 0 | Site 1 | Site 2 | Site 3 | Disk of all nodes, MiB |
|---|---|---|---|---|---|
| 10 | 113, 115, 112 | 112, 113, 116 | 112, 116, 112 | 112, 112, 116 | 672 |
| 299 | 115, 118, 114 | 117, 117, 119 | 114, 117, 114 | 115, 114, 118 | 1,351 |
| 599 | 116, 118, 115 | 118, 118, 120 | 115, 118, 115 | 115, 115, 118 | 1,806 |
| 903 | 117, 119, 116 | 119, 119, 121 | 116, 118, 116 | 116, 116, 119 | 1,954 |
| 1,204 | 117, 119, 116 | 119, 119, 121 | 116, 119, 116 | 116, 116, 119 | 1,998 |
| 1,502 | 117, 119, 116 | 119, 119, 121 | 116, 119, 116 | 116, 116, 119 | 2,011 |
| 1,804 | 117, 120, 116 | 120, 119, 121 | 116, 119, 117 | 117, 116, 120 | 2,032 |

- **Memory is flat.** The end over two thirds of the run is 1.003, against a `max_memory_growth_ratio`
  of 1.05. A node is already at 112 MiB after 10 s, so a leak smaller than the free part of that would not show.
- **Disk use levels off at 166 to 174 MiB a node.** The replicas of site 1 stay at 166, 173 and 174 MiB
  from 616 s to 1,669 s; the first then grows to 171. The other sites approach the same size more
  slowly, which is most of the 1.7% growth in the last third.

## Verdict of the benchmark

The run is **void and fails**: the generator's send lag was 8.4 ms at p99.9.

| Measure | Result |
|---|---|
| Transactions checked | 8,222,969 |
| On time, from emergency to minor | 89.5%, 91.6%, 93.2%, 88.9% |
| Other failed criteria | Top-class p99, checks (89.1%), freshness (99.88%), shedding order |
| Leader changes, with no injected fault | 446 |
| Node crashes, unanswered actions, unacknowledged readings | 0 |
| Timeliness violations | 13,781 |
| Atomicity and serializability violations | 1 each |

The misses and leader changes are probably due to CPU starvation; the run was not repeated on an idle
machine.

## The two safety violations were the benchmark's

An action 142 ms into warm-up had no change record at site 1, and the next writer of that key stored 8
where the replay expected 7. So the write was applied, but not recorded. The generator started each
site's load as soon as that site's own streams were live, so an action could change a row at a site
whose change stream was not yet followed.

| Delay injected before site 1's subscription | Each site starts alone | All streams are live before any load |
|---|---|---|
| 390 ms | The same two violations: same actions, key and values | No safety violation |
| 420 ms | 5 of each kind | No safety violation |
