# Running on separate machines

One machine has one clock and one page cache, and cannot run 288 loaded nodes. These runs used
virtual machines to find what it hides. [docs/multi-machine.md](../docs/multi-machine.md) has the
layouts and the current figures. The figures here are from earlier commits, one run each unless stated. Four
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
- **The 3 ms time slice causes the 10 ms stalls**, which look like scheduler ticks. Three runs with it had
  46 to 63 windows with a stall, and four with 0.3 ms had 56 to 64. They were the page faults above.

## Halted virtual CPUs

After those changes (aefccaf), none of 23 runs met its `[pass]` table. With one machine a site, the top
class had 99.92 to 99.97% and a p99 of 51 to 57 ms. A rolling restart had 99.81% and a replacement 99.63%.
With one machine a node, the third class fell to between 37 and 54%. I expected to need a handover that
drains its transactions and a slower catch-up. Neither was built, because the cause was elsewhere.

A loop of 100 us sleeps on 14 idle machines woke 36 to 79 us late at the median, and 0.1 to 2.1 ms late
at p99. The guests use the `haltpoll` idle governor with `guest_halt_poll_ns = 0`, so an idle CPU halts
at once, and the host must schedule it again. One log write wakes about five threads in sequence, and
one packet passes two tunnel processes. Most of what I had called steal time was that wait.

Commit bb1686b ran `storm.toml` with three settings in turn, three times each:

| Guest setting | Steal, cores | Top class, % | Minor, % | Checks, % | Top p50, ms | Top p99, ms | Passed |
|---|---|---|---|---|---|---|---|
| No polling, 8 CPUs | 3.3 to 6.9 | 99.53 to 99.99 | 58 to 81 | 79 to 82 | 32.1 to 35.7 | 49 to 67 | 0 |
| 200 us, 8 CPUs | 1.2 to 1.4 | 100 | 98.9 to 99.6 | 97.5 to 99.2 | 25.9 to 26.9 | 36 to 44 | 1 |
| 2 ms, 6 of 8 CPUs online | 0.3 to 0.4 | 100 | 99.3 to 99.9 | 98.5 to 99.4 | 25.5 to 25.6 | 37 to 39 | 2 |

Polling for 2 ms on all 8 CPUs was worse than none: every process stalled for 10 to 14 ms, at multiples
of 100 ms, and one run had 36 elections. That looks like a CPU quota on the host which the device
threads share. With 6 CPUs online, the stalls were gone. The remaining failures in the table were
checks that the concurrency limit refused while leaders were 60 to 75% busy; see
[overload control](overload-control.md).

With polling, the same engine kept the top class at 99.995% in a rolling restart and 99.998% in a
replacement, one run each. A handover took 1.2 to 4.7 ms. A node now logs `host_setting` if polling is off.

## Two errors in the imposed delays

- The idle round trips were 1.1 to 1.5 ms above the configured ones, and an action has three in
  sequence. The configured values are now lower, so that the measured medians match the workload.
- I had paired adjacent sites in a zone. Sites with equal distances to the hot sites are better pairs. A
  search of all partitions into 8 zones lowered the traffic-weighted RMS error from 0.98 to 0.47 ms, and
  the workload file now runs with its own matrix.

Both corrections apply to every row of the previous table. Alone, they did not make a run pass.

## A CPU for the leader

At 48 sites with polling, the top class passed, but the minor class had 68 and 74%. A hot leader's loop
was busy for about 92% of the time and ran for about 82%. The kernel placed it freely, because leaders
were pinned only on a host with several sites.

| Option | Load | Minor, % | Checks, % | Top p99, ms |
|---|---|---|---|---|
| Not pinned | Growth, 48 sites | 73.7, 68.2 | 85.8, 85.5 | 52.1, 55.1 |
| Nice value -15 | The same | 67.7 | 83.9 | 66.0 |
| Pinned with `sched_setaffinity` | The same | 96.1 | 95.6 | 51.3 |
| `pin_leaders = false` | 1.5 times the storm | 91.7, 77.4, 72.4 | 86.5, 81.0, 81.3 | 41.8, 42.6, 53.0 |
| `pin_leaders = true` | The same, alternately | 95.6, 93.7, 95.9 | 95.5, 93.2, 92.3 | 45.9, 42.8, 44.5 |

In the pinned runs, the generator also kept off the leader's CPU. Pinning is now the default for a
host's only site. Containers with different host names can share a machine, and their leaders would all
select its first CPU. Such a pin therefore ends when the leader waits for its CPU 15% of the time, and
returns with exponential backoff. With four such sites on one machine, the leaders left the CPU during a
storm, and the top class's p99 was 17.4 and 15.5 ms, against 16.5 and 16.2 ms without pinning.

## What missed at 8a50a2f

| Test | Runs that passed | Worst top class, % |
|---|---|---|
| Storm | 3 of 6 | 99.986 |
| Leader paused | 2 of 2 | 99.995 |
| Leader partitioned | 2 of 4 | 98.886 |
| Leader without power | 0 of 4 | 99.962 |
| Growth at 12, 24 and 48 sites | 1 of 3 | 99.937 |
| Growth at 96 sites, with 2 and 1 late answers | 0 of 2 | 99.976 |

- **Stalled machines.** All 10 top-class misses of one traced run came while one machine's packets were
  20 to 43 ms late. Elections without a fault followed stalls of 10 to 25 ms. One machine lost 14% of a busy
  loop to its host, and the top class had 98.1 to 99.8% until it was replaced.
- **An election in a calm phase** aborts that site's interactive transactions. The first calm phase scores
  about 90 of them, so two aborts fail `min_calm_ratio`.
- **Distant replicas.** With the hot sites' replicas 3.5 to 4.7 ms apart under load, a log write takes 3 to
  5 ms. Three quarters of the misses then have deadlines under 70 ms. A fixed concurrency limit of 2,000
  raised the checks from 95.6 to 99.5%, and lowered the top class from 99.90 to 99.84%.
- **One unexplained outage** (8a50a2f, seed 425). Two seconds after a partition healed, the top class had a
  window of 72.6%. Every class lost about 1.1% and the checks 0.2%, with no violation, so it was not
  shedding. Site 10 had an election in that run, and a stall of its machine would fit, but so would a bug.
  I discarded the machines before saving the logs. Two more runs, one with that seed, did not reproduce it.
- **Power loss of a leader** missed the top class and the p99 in all four runs, with an ingest gap like that
  of the other faults. In at least three, the worst top-class window was not at the failover. They were not traced.
- Adding a site under load last ran at c2b0f77, where it committed a two-site write within 3.4 s.

## Queueing in the network path

I suspected the log: a lone follower's sync, catch-up or a checkpoint. Six traced runs of 8232b59 showed
none of these. A log write took 0.7 to 1.8 ms where the replicas shared a machine. The misses came while packets
were 8 to 50 ms late, mostly on the way to one hot leader, whose own loop was on time. One tunnel thread
carries all of a machine's packets.

These paired runs measured whether FirmDB's own traffic causes that delay. Packets are those of one leader
to other sites. A packet is late at 4 ms above its path's minimum.

| Option | Packets/s | Late, % | Top mean, ms | Top over 48 ms, % |
|---|---|---|---|---|
| **8461dfb, 4 runs, one hot leader on its own machine** | 7,810 | 2.79 | 32.5 | 5.82 |
| Loop pacing of 800 us | 7,590 | 3.58 | 34.8 | 7.57 |
| Log entries 750 us apart, and a 600 us linger for clients | 7,910 | 2.92 | 33.2 | 5.25 |
| No copies to followers, and no redundant copies | 6,670 | 1.79 | 31.4 | 2.90 |
| The same, nothing urgent, and a 1.2 ms linger | 5,020 | 0.89 | 33.6 | 2.78 |
| **8461dfb, 5 runs** | 7,570 | 1.35 | 27.4 | 1.04 |
| No copies to followers | 7,400 | 1.14 | 27.1 | 0.62 |
| The same, and no redundant copies | 6,940 | 1.11 | 26.8 | 0.61 |
| A 2 ms linger and copy delay; the top class stays urgent | 5,570 | 0.73 | 25.9 | 0.43 |
| The same, and no copies to followers | 5,450 | 0.55 | 25.6 | 0.10 |
| **135d876 without 1 and 2 below, 2 runs at 24 sites** | 8,600 | 1.78 | 29.2 | 1.17 |
| With both, and a 2 ms linger | 6,450 | 1.00 | 27.4 | 0.19 |
| A 3.5 ms linger | 5,620 | 0.64 | 26.6 | 0.10 |
| The same, and acknowledgements after 3.5 ms | 5,200 | 0.66 | 26.4 | 0.09 |

Delaying the other classes makes the top class faster. In the last two runs, it had 18 misses without the
changes and at most 1 with any variant. Five changes followed:

1. **A long linger.** From 5,000 messages a second, a message that is not urgent waits up to 3 ms, between
   the two values tested. A light load keeps 0.8 ms, and a message near its deadline is urgent.
2. **Fewer copies to followers on a congested path.** Delay brought transactions near their deadlines, whose
   messages then went to three replicas. One leader's packets to followers rose from 200 to 11,000 a second.
   I measured removing the copies altogether; the adopted limit was measured only together with 1.
3. **No refusal for a past delay.** A round trip measured during the queueing refused top-class actions
   after it had ended. In a trial without that refusal, 10 of 26 such actions committed on time.
4. **No search for the leader of a site that is not needed**, which cost about 300 packets a second at 24
   sites. Not measured by itself.
5. **A pin survives brief contention.** One short wait took a hot leader off its CPU for 500 ms. Among its
   followers it stayed contended, and that run shed 0.5% of the minor class and 0.8% of the checks. I had
   blamed the linger for raising the concurrency limit's samples, but its base delay includes the linger.
   Not measured by itself.

### All development runs

Most had tracing, two preceded their commits, and the paired ones a 20 s peak. The offset is the median idle round trip less the workload's.

| Build | Offset, ms | Runs and their top class, % | Passed |
|---|---|---|---|
| 8232b59 | 0.3 | Storm 99.983, 99.991, 100. Partition 98.785, 99.711, both after an election had replaced the leader. Power loss 98.985 | 1 of 6 |
| 8461dfb, paired | 0.7 | 99.991, 99.996, 99.840, 97.677 | 0 of 4 |
| 8461dfb, paired | 0.4 | 99.957, 99.988, 100, and at 1.3 times the load 100, 100 | 3 of 5 |
| 135d876, 24 sites | 0.3 | 99.994, 99.999. Short linger 99.980. Paired 99.995, 99.997 | 2 of 5 |
| 0b390d0 with a 2 ms linger | -0.3 | Storm 100, 100, 100. Power loss 100, 100; in the second, my script also stopped the leader in a calm phase | 4 of 5 |
| 50a6c19 | -1.1 | Power loss 100, 100. Pause 99.998. Partition 99.991. Rolling restart 99.998. Replacement 99.991. Backup 100. All nodes without power: no violation | 5 of 8 |
| 6832ded, a hot leader on its own machine | 0.9 | 99.895, 99.962, 99.884, 99.981, 99.858, 99.998 | 1 of 6 |

Only `timeliness` and, twice in the first power loss, `lock_release` were violated. Starting `perf` on
all machines stalled their disks for 40 ms, which caused 12 of the late answers.

### What remains

- **A hot leader on its own machine sends 22 MB/s**, because its log crosses the network twice. That is
  about the limit of a tunnel on a busy host. Twice, its outgoing delay grew for 200 to 400 ms, to over 90 ms. Every class
  lost 1 to 2.6%, with 1,014 and 1,994 late answers. The first time was just before an injected power loss, which
  may take CPU time from the tunnel. The outage of seed 425 had no late answer, so it remains unexplained.
- **Home assumes that witnesses write their logs as slowly as it does.** While that leader's writes took
  13 ms, a 73 ms deadline had its control point at 24 ms. Heartbeats could carry each site's write time.
- **Late answers without a fault.** In all four traced cases, home proposed in time, the network was
  15 to 25 ms late, and home revoked the proposal. The revocation and the recovery then took 23 to 33 ms
  on the same paths, and chose commit.
- **Elections without a fault** follow 10 ms gaps in a leader's packets. In a calm phase, one fails the run.

## The misses at 1b00579

These runs had logs and reports, but no traces. Commit b4f69ea has a row for each.

| Machines | Storm | Pause | Partition | Power loss | Restart and replacement | Worst top class, % | Most late answers |
|---|---|---|---|---|---|---|---|
| First set (A), runs that passed | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 2 | 92.480 | 431 |
| Second set (B) | 2 of 3 | 0 of 3 | 2 of 3 | 2 of 3 | 1 of 2 | 99.772 | 0 |

After a power loss of all nodes on the first set, the longest ingest gap was 4.3 s.

- **I did not check the first machines.** One, at a hot site, lost up to 0.94 cores to its host, and all 16
  planned runs failed before I read a result. The second set was therefore not planned in advance.
- **The three pause runs on the second set** had 20, 14 and 8 top-class misses, where 5 are allowed, and a p99
  of 46 to 49 ms. About 0, 9 and 3 of them came near the failover, or the transfer before it. They ran while the
  top class's median was 28 to 30 ms; it was 25 ms a few minutes later.
- **Storm seed 602 on the second set** lost about 0.2% of the upper three classes within 300 ms, nearly all
  at sites 5 and 6, without an election or a late answer. An outage of that one link would fit. The outage
  of seed 425 also had equal losses and no late answer. Neither is confirmed.
- **At 96 sites, the minor class fell** from 98.3 and 99.1% at 8a50a2f to between 89 and 94%. Many refusals were
  around site 42, whose leader used a third more CPU time than the median hot leader in the last run.
  On other machines it also fell at 48 sites, from 95.6 to 85.6%, and at 24, from 98.5 to 95.9%, where 135d876 had
  99.6 to 100%. That suggests a regression after 135d876, such as the 3 ms linger or the longer pin. The two builds
  have not run on the same machines.

## The misses at ea70cd6

I checked the steal time first, and adjusted each pair of zones until the idle median matched the workload. The
machines differ from those of 1b00579, so the two builds are not a paired comparison. The round trips were not
measured again after the runs, during which the top class's median varied between 22 and 26 ms.

| Failed run | Fault at, s | Top-class misses, by the time of their 100 ms window |
|---|---|---|
| Pause, seed 604 | 8.9 | 7, of which at least 6 at the start of the peak, 5.9 to 6.3 s |
| Partition, seed 608 | 8.7 | 3 at 7.6 s, and 7 at 13.2 s, which is 1.5 s after the partition ended. Not explained |
| Partition, seed 611 | 8.7 | 1 at an election at 7.9 s, 4 between the transfer back and the fault, and 1 at 14.8 s |
| Power loss, seed 612 | 8.7 | 6 at the transfer back, at 8.4 s |

- **A leader on its own machine lost an election without a fault** in 5 of 12 runs, once during the warmup.
- **Three faults hit a follower.** For seeds 604 and 606, such an election had moved the leadership, and my
  schedule injected the fault 0.3 s before the transfer back. For seed 605, the transfer in the warmup failed too.
  All three runs passed. I repeated each once, and the repeat of 604 failed.
- **`transfer-leadership --to 0` elected replica 2** in that warmup, and the command reported a timeout after 5 s.
  A leader replaces a successor that does not acknowledge the handover in time, even a requested one. That
  would fit, because replica 0 was on another machine and replica 2 was not. It was not traced.
- **At 24 sites, the minor class rose** from 95.8 to 99.9%, and the checks from 97.3 to 99.8%, while the top
  class's p99 rose from 40.9 to 44.0 ms. At 1b00579, a leader with its own CPU counted brief waits as CPU contention
  and lowered its limit on open transactions. One run on other machines does not confirm that this was the cause.

## Faults and clocks on several hosts

### Faults

Every host runs the whole fault schedule by its own clock, with the [usual mechanisms](../docs/benchmark.md#faults).
`partition`, `degrade_link`, `clock_step` and `slow_disk` are refused without `--emulate-network`.

If a site's replicas are on several hosts, a `leader` fault hits the one that reports leading 10 ms before `at_ms`. The
report lists the nodes that were hit. During an election that may be none or two, which makes the run void. A `follower`
fault starts up to 1 s late if a lower-numbered replica on another host is down.

A receiver emulates its links. So if a location has several hosts, each has its own `bandwidth_mbps` and its own loss bursts.

### The limit

From 2 s before the warm-up, each site's first host measures the steps of a commit every 10 ms, with bare datagrams: the slowest of three neighbors, the first of the two nearest
sites, and a durable 4 KiB write on a majority of its replicas' hosts. Emulated round trips are added without their jitter and loss. A **bare commit** is an action's ingest delay,
then votes, a log write, a witness and a log write, each as measured at that moment. The report prints their latency and share on time beside FirmDB's.

### Clocks

Before and after the run, each host measures its clock against node 0.0's, outside the emulated network, and keeps the
fastest of 16 round trips. The report gives the largest difference between hosts: an estimate, which assumes symmetric
delays, and bounds, which do not.

The history checks allow for that estimate, up to twice `max_clock_error_ms`. The scores do not. The run is void if the lower
bound exceeds that tolerance. The real offsets take the place of the workload's `clock_skew_ms`, which is not added.

Queueing at node 0.0 inflates the estimate, which loosens the checks. With many hosts, pass the offset that your time
service reports as `--clock-tolerance-ms`.
