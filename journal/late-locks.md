# Late locks in the storm audit

## Problem

Under storm load, the [audit](audit.md#results-under-storm-load) saw dozens of locks 60 to 100 ms late at
live sites during `kill_site`, and answers 5 to 11 ms late during `kill_cluster`. All figures here are from
one 32-vCPU virtual machine with 12 sites of 3 replicas on one disk.

## The late locks: a restarting node's reads

The failed run's logs had "a log write took longer than 50 ms" at four live nodes, just while the killed
site was starting again. A trace of `block_rq_insert` and `block_rq_issue` showed requests waiting up to
230 ms in the block queue, behind direct reads of whole 4 MiB segments. Preallocation on an empty disk
wrote the same sizes.

`experiments/bulk_reads/measure_syncs.py`, one run. Each cell is the readers' MiB/s, and a concurrent
sync's p50 and p99 in ms:

| Step | Pause, in queue delays | 1 reader | 3 readers | 36 readers |
|---|---|---|---|---|
| 4 MiB | 0 | 607; 5.3, 9.6 | 700; 15.5, 20.6 | 770; 123, 157 |
| 128 KiB | 0 | 472; 0.6, 1.4 | 636; 1.5, 2.4 | 640; 40, 84 |
| 128 KiB | 4 | 412; 0.5, 1.0 | 354; 0.7, 1.9 | 559; 6.8, 18 |
| 128 KiB | 8 | 388; 0.4, 0.9 | 250; 0.5, 1.6 | 545; 4.1, 23 |
| 64 KiB (chosen) | 8 | 296; 0.3, 0.6 | 230; 0.4, 1.3 | 501; 1.6, 6.4 |

By itself, this took the audit's longest wait in the queue to 7 ms, and to 3 ms outside of preallocation,
which I paced next. **The cost is a slower restart:** a wiped node rejoins a storm in 1.3 to 2.5 s instead of
0.6 to 1 s. I then lowered the longest pause from 20 to 4 ms, because 3 MiB/s might never catch up with a hot
site. The idle I/O class was rejected by argument: a storm never leaves the disk idle.

## What the stricter audit found next

Most "machine stalls" were the cluster's own load, and they would have excused an `outcome_unknown` in half of
a run. With separate CPUs and real-time probes, more findings appeared. I traced them with `perf` samples,
`sched_switch` and a log of every loop iteration over 4 ms.

| Cause | Evidence | Change |
|---|---|---|
| Each DDL statement made 36 nodes compile every procedure, 17 ms each | Two findings of run 3, and bursts of elections, fell into these 45 ms | Nice value 10, and [shared procedures](catalog.md#compiling-beside-critical-work). Background threads used 0.2 cores with shared bodies, and 0.09 with shared signatures too. |
| All nodes shared one autogroup, and so one CPU weight | A kernel thread of normal priority kept a runnable leader waiting 11 to 13 ms | A session for each node |
| A backlogged leader read 256 datagrams before its next heartbeat | Reads of 6 to 28 ms, and three elections in a row | Stop after 2 ms |
| Handshakes after a restart | 0.6 CPU seconds in 0.3 s, with followers' iterations of 12 to 20 ms | Nice value 5 |
| The gateway's two hops used the client's margin of 3 ms | Answers at deadline + 18.4 to 20.2 ms, against 17.5 without it | The transaction gets 2 ms less, and a silent site is awaited for only 11 ms |
| A subscriber got a message for each entry of records that it may not read | The clients' I/O threads used 2.8 cores | Hidden records wait for a visible one or a heartbeat |
| The audit let starting nodes take its clients' CPUs | Stalls of 30 to 60 ms on every CPU at `kill_cluster` | Separate CPUs |

Only the disk pacing was measured by itself. The host's steal time varied
40-fold between runs, which hides the gain of any other single change.

## Runs

Every run is listed. None has a safety violation. All had `same_site` placement, and all but the last ran
under `perf record`.
"All" is one round of all 13 faults; the others are short reproductions, some with a repeated seed.

| Run | Change before it | Faults | Seed | Steal, s | Timing findings | Not covered by a stall |
|---|---|---|---|---|---|---|
| 1 | None: bb1686b | 6 | 453799850 | 8 | 11 | 0 |
| 2 | Disk pacing | 8 | 3178849996 | 2 | 11 | 0 |
| 3 | Nodes on 20 CPUs; stricter probes | 8 | 3654985088 | 5 | 4 | 3 |
| 4 | Nice value for catalogs | All | 2629211527 | 4 | 0 | 0 |
| 5 | Shared procedure bodies; balanced CPUs | All | 1213506301 | 6 | 2 | 2 |
| 6 | None | 10 | 649410235 | 13 | 5 | 1 |
| 7 | None | 8 | 263835563 | 12 | 1 | 1 |
| 8 | Shorter elections | 8 | 3201660033 | 1 | 1 | 1 |
| 9 | Sessions; reads of 2 ms | 8 | 3201660033 | 32 | 13 | 4 |
| 10 | Nodes on 25 CPUs; hidden records. A build took 12 cores. | 8 | 3201660033 | 13 | 2 | 1 |
| 11 | None | 12 | 3573833750 | 4 | 2 | 1 |
| 12 | Silent sites | All | 1707912023 | 35 | 6 | 3 |
| 13 | The gateway's 2 ms | 10 | 292915469 | 7 | 12 | 3 |
| 14 | Clients on 7 CPUs instead of 4; nice value for handshakes | 10 | 3192993845 | 34 | 2 | 1 |
| 15 | Experiment: pin a new leader at once. A build ran. | 14 | 678764590 | 3 | 3 | 0 |
| 16 | Without that | All | 595680506 | 12 | 2 | 1 |
| 17 | Shared procedure signatures | 10 | 1502766473 | 4 | 0 | 0 |
| 18 | Experiment: one CPU for each follower. Void: a build starved the generator. | 10 | 1502766473 | 4 | 0 | 0 |
| 19 | The same experiment | 10 | 1502766473 | 8 | 25 | 23 |
| 20 | Without it | 10 | 1502766473 | 5 | 0 | 0 |
| 21 | None: 241d4f4, with the other eight kinds of fault | 8 | 4227552664 | 4 | 1 | 1 |

Runs 17, 20 and 21 committed about 50,000 actions/s, and stalls would have excused an `outcome_unknown` in 3 to
6% of their time. **The last run failed:** one lock was 6.7 ms late, just after `step_clock` had ended at its site,
and 65 ms before an election at a neighbor of its home. It has no trace, so its cause is unknown.

## Not fixed

- The kernel at times queues six followers on one shared CPU for 50 to 90 ms. In run 16 that coincided with
  a lock 30 ms late, at a site whose witnesses had followers among the delayed ones.
- In some runs, one pinned leader loses its CPU for about 20 ms each second. No probe sees it, so a finding
  that it causes fails the run, as in run 12. I did not find its source.
- Under load, a new leader logs its election 14 to 36 ms after the fault, not 15, and once 60 ms under heavy
  steal (run 14). A transaction of 80 ms can then end as `outcome_unknown`.
- On 20 CPUs, six of seven runs with this storm failed.
- Five replicas and `nearest_sites` were not run again under a storm.

## Wrong guesses

- The balloon does not stall the disk: freeing 2 GiB delayed no write by 8 ms.
- The 20 ms stalls were not page faults: no shard thread blocked in one. A probe of normal priority did not
  see them either, so I removed it after runs 13 and 14.
- Pinning a new leader at once delayed it by 15 ms when another program was on that CPU.
- One CPU for each follower and its log thread halved the long iterations, and made locks much later.

## Seven late seeds of the simulator

These seeds violated P2 at cfc44ce. All times are simulated, and R is the round trip between replicas. A fix changes a
seed's whole schedule, so I also checked each one with a temporary switch that enabled it only just before the delay.

| Seed | Cause | Change |
|---|---|---|
| 43008237 | Not the slow node, mainly. The healthy witness delayed a last-moment proposal by its entry interval, and the network delayed the reply, so home revoked it. The participant then waited for a log write to confirm its leadership. | A proposal in recovery skips the interval, and a late abort uses a confirmation round. Either passes the seed. |
| 43016169 | A leader that could not receive allowed a whole R for periodic acknowledgements. The client then needed 1.5 R after the successor began to serve. | Only the variation of R counts: the record came at deadline + 19.5 ms instead of 26.7. The successor also announces itself when elected: + 9.0 ms. |
| 43009526, 43086983 | A new leader at an isolated site first checked for overdue firings when it retried their revocations, 17 ms later. | It checks when it starts them. |

The second row by itself. Each of the first three columns counts the runs with an `outcome_unknown`, in a sweep of timeouts from
4 R to 9 R + 20 ms with a leader that cannot receive:

| Change | R = 7 ms | 10 ms | 14 ms | Worst failover, R = 10 ms |
|---|---|---|---|---|
| None | 4 of 38 | 10 of 48 | 15 of 60 | 65 ms |
| Only the heartbeats report the lost majority sooner | Not run | Not run | Not run | 70 ms: further entries outdated the candidate's log |
| Entries also stop within 3.75 ms | 0 | 1 | 2 | 56 ms |
| The early announcement too | 0 | 0 | 0 | 56 ms |

The cost is a few more false elections across sites: 26 instead of 20 in 16 runs of 200 s, with stalls or 5% loss and R from
2 to 20 ms. A longer reserve would have raised the shortest deadline instead. Skipping the entry interval for every ballot of a
recovery was rejected by argument: in overload, many aborts at the control point start one.

Three seeds remain. Each has two faults within 24 ms, near the deadline:

| Seed | Cause |
|---|---|
| 43025457 | Home's links to both witnesses are cut, and W2 dies after accepting commit in a recovery. W1's relayed acceptance of the revocation arrives 1.5 ms after home has sent W2 ballot 5, which makes it unusable. Waiting longer would delay the case in which W1 dies. |
| 43071721 | W1's site is cut off, and W2's leader dies just before the revocation arrives. Its successor's acceptance is logged at home about 1 ms after the client's timeout. |
| 43090376 | Home's only replica loses power after proposing, and W1 is then cut off from W2's reply. Home needs 21 ms to restart and reconnect, and then a revocation and ballot 5. |

Seed 45000342 of these changes found an older defect. A session reset lost the abort of an unproposed attempt just after all
clocks had stepped back by 8 hours, so the participant's recovery time was 8 hours away. It now asks if the deadline is
implausible. [A later fix](bugs/clock_step_prolongs_lock.md) covers steps of under a minute.
