# Placing 36 nodes on 12 CPUs

## Problem

In `overload.toml`, a quarter of the CPU time was idle while hot leaders got 60% to 73% of a CPU and had a
queue of top-class work. Admitting only the top class did not help, so admission was not the cause. Each
wake-up could move a thread to another CPU, with a cold cache and an inter-processor interrupt, and at
times the kernel queued so many threads on one CPU that a leader waited 38 ms.

## Options

Single runs of `overload.toml` cut to 6 s, with only the top class admitted, unless stated. The host's
speed varied between runs, so only large differences mean anything.

| Placement | Top class on time | p99, ms | Cores | Late answers |
|---|---|---|---|---|
| The kernel's | 98.7% | 92 | 7.5 | 5 |
| Each leader pinned | 99.2% | 67 | 7.4 | 0 |
| Three CPUs reserved for the hot leaders | 97.9% | Infinite | 7.1 | 64 |
| Each site's nodes and log threads on one CPU, hot followers excepted | 99.3% | 61 | 6.6 | 3 |
| `SCHED_RR`; 11.5 s, all classes | 90.9%, against 97.5% | Infinite | 10.2 | 9,278 |

I had expected real-time priority to win, because its balancing is work-conserving. It probably starves
the kernel's disk worker.

Keeping a site together is cheapest, but a hot site does not fit on one CPU. Three ways to split it:

1. **A follower that waits too long floats.** Hot followers rarely left: the scheduler favors threads
   that sleep.
2. **A busy leader asks its followers to float.** The floating threads queued on a few CPUs, and most runs had
   18 to 56 elections.
3. **Every node is always on one CPU, and the lightest node of a busy CPU moves.** Chosen. The nodes
   share their loads through shared memory, which also gives all of them the machine's utilization within
   10 ms. A leader's own wait was a poor signal: 3% to 7% while its log threads waited 16% to 27%.

Elections remained, in chains: a new leader's long iterations on a shared CPU outlasted the next timeout.
Tripling the timeouts on a saturated machine took one run from 6 elections and 54 late answers to none.
The price is a slow failover there, which no simulator variant covers.

## Elsewhere

- On 26 cores, this placement used 11.4 cores instead of 12.6 in one storm. I kept the leaders' own CPUs
  there, because a stalled virtual CPU would stop a whole site instead of one replica.
- With 5 replicas on 26 cores, it took a shortened storm from 96.4% of the top class and 64 late answers to
  99.1% and none, but the lowest class from 87% to 69% and the checks from 93% to 59%.
- On 8 cores, the late answers that I traced came from the site on the disk's interrupt CPU, so that CPU is
  now spared from 8 CPUs on.

## A contended hypervisor

My first measurement of the reference workloads, at 8a50a2f with seeds 201 to 203, met heavy steal. Each cell
has the steal in percent, the top class on time in percent, and the late answers and locks. None had a safety
violation. The engine then changed, and `docs/performance.md` has the next measurement.

| Workload | 201 | 202 | 203 |
|---|---|---|---|
| storm | 15.7, 89.6, 1,073 (void) | 4.1, 99.91, 9 | 1.8, 100, 0 |
| leader_faults | 15.3, 96.8, 344 (void) | 0.3, 99.985, 0 | 0.3, 99.986, 0 |
| site_pause | 15.1, 91.3, 633 (void) | 7.5, 97.8, 178 | 0.3, 100, 0 |
| hot_keys | 1.8, 99.35, 38 | 2.9, 99.69, 21 | 0.3, 100, 0 |
| tight_guards | 0.2, 99.97, 0 | 5.9, 97.3, 120 | 12.1, 93.3, 312 |
| capacity | 0.9, 99.996, 1 | 11.6, 91.7, 2,921 (void) | 2.8, 98.9, 355 |
| storm, 8 cores | 0.0, 99.36, 5 | 0.2, 99.70, 3 | 0.1, 99.50, 6 |
| overload | 2.0, 98.6, 18 | 0.6, 99.82, 2 | 0.2, 99.40, 67 |
| overload at bb1686b, alternating | 0.8, 97.2, 30 | 0.1, 98.5, 23 | 0.3, 95.4, 12 |

## Followers on a machine with enough CPUs

A scheduler trace showed a follower on a different CPU after most wake-ups, and 90 to 170 us for sending one
acknowledgement. The balancer now places the followers too, while leaders keep their own CPUs. In paired
windows (`loop-pacing.md`):

| Followers | Top class mean, ms | Leaders, cores | Followers, cores |
|---|---|---|---|
| Placed by the kernel | 35.6 | 7.6 | 6.6 |
| The shard's thread on one CPU | 33.3 | 7.3 | 5.2 |
| The log's thread on the same one (chosen) | 33.3 | 7.1 | 4.8 |

That made room for the leaders' own CPUs with 5 replicas. One 6 s storm each:

| 5 replicas on 26 cores | Top class | Lowest class | Checks | Elections |
|---|---|---|---|---|
| All nodes balanced | 99.46% | 79.7% | 42.8% | 1 |
| Leaders pinned | 90.8% | 60.8% | 74.6% | 29 |
| Leaders pinned, no send thread (chosen) | 99.58% | 100% | 99.4% | 0 |

In the second row, the send thread had to share CPUs with four followers each, and it carries the heartbeats.

`SCHED_BATCH` for the shards' threads saved 0.3 of 8.8 cores on 12 CPUs. I did not keep it: a woken follower
would wait for a whole time slice of any other program.

## A leader's CPU that another program occupies

The audit saw 3 to 7 elections in a row at one site. Each successor pinned itself after 30 ms to the CPU
on which its predecessor had just starved. A fixed delay of 200 ms would leave every new leader among the
followers while it clears the failover's backlog. A helper thread now yields on that CPU for 8 ms, and the
leader moves as soon as nothing else ran there, or after 200 ms. My first probe took 1 ms, and missed a busy
process of another scheduling group in 9 of 12 trials; this one missed none.

## A stalled leader CPU

The audit's unplanned elections came every 1.05 s, each after the leader had waited 8 to 30 ms. The kernel's `kdamond` used about
20 ms of CPU time a second, and a pinned thread cannot be moved away from it. A watchdog thread now does that after about
4 ms. In one audit run each with 16 injected leader faults, there were 29 leader changes and 12 waits of over 7.5 ms before, and
22 and none afterwards. The host was also faster in the second run.

## A new leader that believed it was contended

After a failover with `nearest_sites`, the successor shed two or three of the four classes for over 250 ms while its CPU was half
idle. It had waited for a shared CPU as a follower, so it started with the contended limit on open transactions, and each
missed top-class deadline lowered that further. A leader with a CPU of its own now ignores waits, and its run queue alone
shows overload.

| One 6 s storm with two hot leaders failing | Before | After |
|---|---|---|
| Third class on time | 92.3% | 99.5% |
| Lowest class | 81.7% | 99.9% |
| Checks | 90.6% | 99.7% |

In three alternating pairs of `leader_faults.toml` with all of these changes, the lowest class went from 99.76% to 100% in the worst run,
and the checks from 99.34% to 99.98%. The top class had 99.993% to 99.998% before and 99.991% to 99.998% after.

On 16 cores, restricting the contended limits and the shedding for contacts to a saturated machine changed nothing: that
machine already counts as saturated when the host is slow.

## Assigning CPUs once

Everything above the launcher's first placement is gone: the load table, the balancer, the watchdog, the idle probe and the
pressure levels. They made a node depend on its neighbors, and put modes into the protocols. One 3 s storm each, with the
previous engine on 26 cores; steal is in CPU seconds for the whole run:

| Placement | Cores | Top class p50, p99, ms | Lowest class | Steal |
|---|---|---|---|---|
| Balancer and watchdog | 13.5 | 33.7, 45.9 | 100% | 0.9 |
| The kernel's | 17.7 | 46.9, 64.6 | 78.8% | 3.9 |
| Two or three CPUs for each site, in any role | 17.1 | 49.4, 68.6 | 57.1% | 6.1 |
| A CPU for each leader, and a fixed one for each follower (chosen) | 13.1 | 32.2, 42.0 | 100% | 0.3 |

I had expected a site's own CPUs to be enough, which would have needed no option on the node. The steal confounds the
middle rows, but may be their effect: threads that move wake more idle virtual CPUs.

A leader may also run on its follower CPU. It then stays on its own while that is idle at each wake-up, and the kernel can
move it away from another program, which was the watchdog's job. Switching between one CPU and both every 160 ms of a storm
changed nothing (13.9 and 13.8 cores, 38.4 and 37.6 ms). I did not measure that it shortens stalls. Runs with fixed CPUs
had 0 to 3 elections, against 0 or 1 with the watchdog.

### On 8 cores

With the block engine, one 3 s storm each. The engine needs over 11 cores for it, so these show how a cluster degrades.

| Placement and settings | Top class | Second class | Elections |
|---|---|---|---|
| The kernel's, without the disk's interrupt CPU (chosen) | 49.5% | 13.5% | 8 |
| The kernel's, on all 8 | 47.1% | 18.7% | 5 |
| Every node fixed, leaders spread evenly | 39.5% | 11.1% | 13 |
| Each site on one CPU | 29.7% | 7.5% | 10 |
| The same with a 1.5 ms loop, 3 ms entries, no second copies and no send thread | 46.8% | 13.5% | 28 |
| The kernel's, 1.5 ms entries, the new probe margin, no send thread, 30 ms election timeout | 86.6% | 37.7% | 0 |
| The same with a 10 ms timeout and no messages to other sites' followers (on a slow disk) | 71.4% | 32.4% | 2 |
| That with a 1.5 ms loop, 3 ms entries and no second copies | 94.4% | 81.2% | 2 |
| That with a 30 ms timeout | 97.9% | 94.5% | 1 |

A fixed placement cannot follow the hot sites, so the launcher assigns nothing there. In the run without elections,
a follower received 7,600 datagrams, against 4,900 in the last row: late transactions are copied to followers.

With only the changes in `loop-pacing.md` and `transport.md`, and no send thread, the top class has 82.9% on 8 cores and 62.6%
in a 3 s `overload.toml`. The previous engine with the balancer and its pressure levels had about 99% in both. A 30 ms
election timeout removed the overload's 7 elections and gained nothing (63.4%); no messages to followers gave 70.6%.

### On 20 cores

`demo-large.toml` leaves 7 CPUs for 24 followers. Switching the send thread off there saved 0.5 of 13.1 cores at the same
latency, so the launcher does. Of two runs, one passed and one failed with 8 leader changes, 6 of them at one site.
Another run had 4 at one site. That looks like the chain described above, each successor moving to a stalled leader CPU, but I did
not trace it. Keeping a new leader on its follower CPU for a while is untried.

## Shedding on shared CPUs

With more shards than the launcher can give a CPU, 18 sites shed three quarters of two classes while their leaders were 55% busy. Any wait of 1.3 ms counted as a full
shortage for 200 ms, and such waits never ceased. But every milder policy had given `overload.toml` bursts of late answers (`credits.md`).

The report's worst windows showed that those bursts were single events: up to 2,200 top-class misses in each of two consecutive 100 ms, with a normal median around them and no election.
The kernel looks for an idle CPU when a thread wakes. A saturated leader never sleeps, so I guessed that it stays on a CPU with another busy thread until the periodic balancer acts. I did not trace the scheduler, but a sleep of 30 us in each
iteration removed the bursts. One run for each figure, on a quiet machine, in % on time from the top class down. The shortage goes from 0 to 1 over the given shares of time spent waiting for a CPU.

| Shortage | Sleep | `overload` | Its worst 100 ms, top-class misses | 18 sites at 200,000/s |
|---|---|---|---|---|
| Any wait of 1.3 ms (before) | No | 100, 14 | 0; one run in four had a burst | 100, 89, 23, 15 |
| 25 to 50% | No | 95.9, 32 | 1,281 | |
| 15 to 35% | No | 96.8, 29 | 2,013 | 99.85, 99.3, 95, 82 (2% steal) |
| 10 to 20%, over 100 ms | No | 98.2, 27 | 2,198 | 99.995, 99.9, 99.1, 95.5 |
| The same, with a peak that lasts over 1 s | No | 99.3, 16; 99.66, 21 | 1,646; 961 | 100, 99.3, 93, 86 |
| 10 to 20%, over 100 ms | Yes | 99.995, 18; 99.98, 19 | 22; 60, both at the first burst's start | 99.99, 99.9, 98.4, 87 |
| That, and one wait of 4 ms counts fully | Yes | 99.955, 12; 99.956, 18 | 118; 121, the same | 100, 99.95, 98.6, 90 |

**Wrong guesses.** I took the bursts for an oscillation of the controller, but a slower one had them too. And I expected a faster reaction to cure the storm's start. It cannot: the first 8 ms admit 50 ms of work.
The old signal had avoided that only by being at 1 during the calm too. Remembering the calm's shortage in the credits was no cure either, because that was far below 1. Alternating with the old signal, and with one sleep for each long wait:

| Three or four runs | Top class, % | Late answers | Second class, % | Worst 100 ms |
|---|---|---|---|---|
| Old signal | 99.84 to 99.99 | 0 to 12 | 11 to 12 | 21 to 630, in the middle of the storm |
| Proportional, and the shortage is remembered | 99.16 to 99.91 | 16 to 1,802 | 18 to 31 | 337 to 2,524, always at the start |
| Old signal, on a host with about 2% steal (two runs) | 98.9, 99.5 | 22, 12 | 8, 10 | 1,172, 1,007, in the middle |
| **Proportional, with a slow start**, on that host | 99.54 to 99.74 | 5 to 12 | 9 to 17 | 152 to 339, never at the start |

So for a minute after a shortage, the lower classes' limit only approaches twice the credits in use. A sleep in every iteration raised the hot leaders' waits from 17% to 24 to 31% of their time, and one
for each long wait to about 20%. The rarer sleep does not remove every burst, as the rows of the old signal show.

"Cores idle" was partly the mean's doing. `overload.toml` has 8.4 of 12 cores over a run of which 40% is calm, so at its peak the 11 usable CPUs are nearly full, and its second class needs cheaper work, not another policy.

## A saturated hub

`hub.toml` on 8 shards at 250,000/s had seemed to lose its lowest class to credits (11 to 21%). Without steal it has 75%, as before them, and all eight leaders are 97% busy. About a third of their time sends 17,700 datagrams a second.

| Change, one run each | Lowest class, % | Checks, % | Top p50, ms |
|---|---|---|---|
| None | 75.0 | 62 | 26.2 |
| Three times the credits | 64.8 | 71 | 27.0 |
| Iterations of 0.9 ms while saturated | 63.0 | 61 | 30.3 |
| A send thread with up to three followers on a CPU, instead of two | 84.8 | 66 | 27.1 |
| Both of the last two | 68.8 | 61 | 30.9 |

Longer iterations sent a fifth fewer datagrams and still committed less, as in `loop-pacing.md`. So did a linger of 1.6 ms for messages to sibling shards: 15,000 datagrams a second instead of 18,600,
and 65% of the lowest class instead of 69%, in one pair on another host. Neither is kept. So the count of datagrams alone is not the limit.

**Wrong guess:** I kept the send thread on the strength of its first run. In a pair against 50489420 it raised the lowest class from 76 to 90%, but the top class fell from 100 to 99.94%, with 5 late answers and a p99 of 50 ms instead of 33.
The same threshold had also switched the thread on in `overload.toml`. That confounds the previous section's row "one wait of 4 ms counts fully" and its second table. With the threshold back at two followers, `overload.toml` had 100 and 99.993%
of the top class, 20 and 13% of the second and no late answer; the old signal between those runs had 99.995 and 12%. The 18 sites use the thread with either threshold.
[send-thread.md](send-thread.md) has a later design, which was removed too.
