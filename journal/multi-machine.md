# Running on separate machines

One machine has one clock and one page cache, and cannot run 288 loaded nodes. These runs used
virtual machines to find what it hides. [docs/multi-machine.md](../docs/multi-machine.md) has the
layouts and the current figures. The figures here are from earlier commits, one run each. Four
percentages in a row are the on-time shares of the four classes, top class first.

## Imposing the delays

The test network delays traffic between at most 8 zones, and the machines' kernel has no `netem`.

| Option for 96 sites | Verdict |
|---|---|
| Blocks of 12 sites in 8 zones, and a matching matrix | Rejected on paper. Each site's 7 nearest sites would be in its own block, so the run would be 8 independent clusters. |
| Two zones in a checkerboard | Chosen. An odd grid distance gets the delay of distance 1, and an even one that of distance 2. Away from the corners, transactions use only those two distances. |

## Sessions grew to a full mesh

The simulator showed at most 42 sessions a node at 96 sites. In the first real run, the median node
ended with 289. A leader chose as witnesses the two contacts with the shortest measured round trip,
and announced them to its neighbors, which contacted them in advance. Each new contact was then a
candidate there too. On the simulator's grid, a distant site never wins. On the checkerboard, half of
all sites are equally near, so jitter kept changing the choice until every site knew every other.
A hub-and-spoke network has the same property.

Witnesses now come from the configured neighbors while two of them respond. That bounds the contacts
at about two neighbor hops. The largest count at 96 sites fell from 289 to 145.

## What limits the storm

The first run at 96 sites (9ed55d2) was void, with 78.5 / 63.6 / 40.0 / 27.0% on time and 8,241 late
answers. A hot leader's thread was 93% busy while its machine was 54% idle. The profile was flat:
`run_transaction` took 19% of the thread, applying the log 12%, and ingest 8%.

I had treated equal load per site as equal load per leader. It is not. At 12 sites, most partners of
the 3 hot sites are cool. At 96, the 24 hot sites form one block, and a leader inside it also serves
the actions of hot neighbors on every side.

| Variant at 48 sites (7a30b33 and the witness fix) | On time, % | Elections | Late answers |
|---|---|---|---|
| 4 cores a site | 95.9 / 84.7 / 54.8 / 32.1 | 164 | 643 |
| `min_election_timeout_ms = 30` | 97.6 / 91.1 / 60.1 / 31.9 | 0 | 77 |
| The same with 8 cores a site | 96.5 / 86.3 / 56.3 / 31.2 | 0 | 130 |
| The same with 40% of the storm (void) | 94.1 / 95.4 / 89.5 / 73.4 | 0 | 32 |

More cores did not help. The last run had less load and a worse top class: steal time had risen from
21 to 34 cores in total, and to 3.3 of one machine's 8. The later growth runs use the 30 ms timeout.

| Variant at 12 sites (68369cf and the witness fix) | On time, % | Steal, cores |
|---|---|---|
| As committed | 93.0 / 28.6 / 19.0 / 13.9 | 11.8 |
| The same, five minutes later | 99.8 / 88.0 / 55.2 / 29.2 | 6.6 |
| An idle-priority busy loop on all 8 cores, to avoid wake-ups (void) | 91.7 / 10.5 / 6.7 / 4.3 | 5.6 |
| The same on the servers' 4 cores | 97.8 / 23.3 / 12.4 / 6.8 | 4.1 |
| `leader_sync_interval_ms = 20` | 99.2 / 83.3 / 55.6 / 28.9 | 5.8 |
| Data on the root disk instead of a loop device | 99.7 / 98.1 / 71.7 / 28.0 | 6.2 |
| Concurrency limit of at least 256 instead of 48 | 99.3 / 98.9 / 71.5 / 33.2 | 6.0 |
| The same again | 99.3 / 99.1 / 66.0 / 30.0 | 6.6 |

The first two rows differ more than most variants do, so small differences mean nothing here. In the
first, mean sync times reached 3 ms, leaders used about 0.7 cores, and 3.5% of the checks failed even
in the calm phases. The likely cause is the concurrency limit: it reacts to a slow witness, and
shedding does not make a witness's disk faster.

## Mistakes in the method

- The report showed 5.5 server cores for a rolling restart that used about 17, because a restarted
  process's counters start at 0. The benchmark now accumulates them.
- The first partition hit a follower: leadership had moved 0.8 s earlier. Each reported fault is now
  matched with a leadership change in the nodes' logs.
- A power loss also ends `chronyd`. It did not come back on 28 servers, and I noticed only after
  ten more runs, although `firmdb status` reported the drift after each.
- One partition run and one pause run gave no result, because my script stopped the nodes too early.
- Ten seconds of set-up time was too short for the slowest of 96 machines, which cost two runs.

## Tracing the misses

Whole runs differ too much to compare: one binary gave 99.95% and, four minutes later, 99.5%. I built
a private variant that records each loop's times, page faults, one-way packet delays and every
top-class failure. It can also switch between options every 500 ms on all nodes at once, so that one run
compares them under the same host load. Each "paired" figure below is one such run's mean top-class
latency at the hot sites.

| Symptom | Cause | Evidence | Response |
|---|---|---|---|
| Steady top-class misses on 36 machines | Replicas are 2 to 6 ms apart, so a log write takes 5 ms | Votes were complete after 35 ms and the control point was 28 ms before the deadline. Over 90% of the misses had deadlines under 80 ms | Reads without a confirmation round; a later control point; a second layout with one machine a site |
| A new leader lost leadership after the old one returned | Its clock was 8.5 ms off, and the returning replica was the first correct successor | Clock warnings in the old logs. Three runs with synchronized clocks had no such change | Intended. `leadership_lost` now names its cause, and `WrongClockTest` reproduces the case |
| 6 to 18 `lock_release` violations | Starved probes, not locks | All 19 traced probes spent about 235 ms in a saturated run queue, and 14 never ran | A queued root is refused for overload once it is overdue |
| Late answers without a fault | A revocation competed with the witnesses' recovery for up to 60 ms, or the network stalled for 20 to 80 ms | Ballot and packet traces | [Shorter recovery](commit-protocol.md) |
| An idle 48-site cluster was `degraded` | A former leader kept a distant contact that its successor did not have. That site heard no leader, and counted it unreachable | `unreachable_sites` for up to 25 s after a leader change | Silence counts only while heartbeats are requested |
| 17 to 24 elections a run at 24 sites | The heap outgrew its prefaulted 80 MiB, and one huge-page fault takes 10 ms | Windows with one fault and one 10 ms iteration | Memory beyond the prefaulted part uses small pages |
| Handovers in overload | A long iteration counted as a stall | [Earlier runs](active-model.md) | The thread's own CPU time is excluded, and on a shared host its run-queue wait |

| Paired option | Before, ms | After, ms | Verdict |
|---|---|---|---|
| No confirmation round for snapshot reads (36 machines) | 59.0, 58.9 | 48.3, 52.6 | Adopted |
| Two more flushes in each iteration (36 machines) | 59.0, 58.9 | 59.8, 61.7 | Worse |
| 150 us of tasks in each iteration instead of 500 (36 machines) | 59.0, 58.9 | 55.6, 60.5 | No clear gain |
| 1 ms linger between sites instead of 0.3 | 35.6, 35.0, 41.8, 40.0 | 35.0, 33.8, 40.7, 37.9 | Adopted as 0.8 ms |
| A send thread that spins while its leader is busy | 36.3, 32.6 | 35.8, 33.1 | No gain |
| The same on every node | 36.3, 32.6 | 43.3, 37.7 | Worse |
| Recovery messages to the leader only, not to all replicas (24 sites) | 47.3, 48.0 | 43.3, 45.8 | Adopted while a site sheds: 15 to 20% more commits |
| 300 us pacing instead of at least 600, with the previous option | 43.3, 45.8 | 42.0, 43.0 | Not adopted: [one shared machine needs the batching](loop-pacing.md) |

## Wrong guesses

- **Catch-up saturates the link.** One second into every replacement, the leader's machine sent and
  received nothing for 40 ms. At a third of the catch-up rate, the stall came at the same instant, which
  was 2.03 s after the old replica had been killed. That is the delay of the kernel's free page reporting.
  An unrelated process that freed 120 MB reproduced a 38 ms stall, at the balloon device's interrupt.
  The measured replacements still include it.
- **The 3 ms time slice causes the 10 ms stalls**, which look like scheduler ticks. Three runs with it had
  46 to 63 windows with a stall, and four with 0.3 ms had 56 to 64. They were the page faults above.

## Result and open questions

With synchronized clocks and one machine a node, commit 58258ad had 98.3 / 97.3 / 73.2 / 36.4% on time
and 10 late answers in a run without faults. Commit aefccaf has at least 99.83% of the top class and no late
answer in three runs. At 96 sites, late answers fell from 250 to 1.

- On 36 machines, the major class fell from 73% to between 37 and 54%, with less CPU in use. I suspect that
  the concurrency limit takes the jitter between replicas for overload. It was not traced.
- A rolling restart reached 99.91% and two replacements 99.96 and 99.93% with traced builds of 3257710
  (1 ms linger; the replacements with 16 MiB/s of catch-up). Two replacements at the default rate had 99.53 and
  99.34%, and the final runs 99.81 and 99.63%. In the traces, one failover of a hot site cost about 10
  top-class actions, or 0.02%. Most misses were at whichever site had the most steal time.
- Adding a site under load last ran at c2b0f77, where it committed a two-site write within 3.4 s.
