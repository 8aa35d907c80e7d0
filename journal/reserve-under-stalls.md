# The reserve under stalls

## Problem

`contended_hosts.toml` had 99.73 to 99.86% of the top class on time, and `growth.toml` on 96 machines 93.46%, against 98.32% for a bare commit.
Of that run's 37,947 misses, 1,328 were late commits. The other 36,619 were aborted or refused, 31,707 of them as `deadline_missed`.

**Wrong guess:** the simulator shows the same misses. With the stalls of `contended_hosts.toml` it had 99.986% at 14,000 actions/s, and 99.987% at 50,000.
A dump of each action's stage times from real processes showed why: attempts were aborted up to 55 ms before their deadlines, although a proposal took 20 ms to become an answer.
These are the terms of their control leads, in ms, from one run on a host with a load average of about 90:

| Term | Median | 90% | The simulator with 2.5 ms syncs, median |
|---|---|---|---|
| The whole lead | 44.6 | 71.0 | 43.5 |
| A log write at base delays | 4.6 | 10.5 | 5.2 |
| `attempt_lead`, which a relayed revocation sets | 24.7 | 54.5 | 26.8 |
| `failover_lead` | 17.2 | 43.3 | 20.7 |
| `queueing` | 12.9 | 39.9 | 4.5 |

The rest of the lead is `fault_reserve`. A relayed revocation counts five log writes, so the simulator's syncs of 0.8 ms had hidden it.

## Workloads

Both are in `experiments/stalls/`, have 12 sites and 5,000 top-class actions/s, and run with `firmdb-simbench --imitate-servers --work-cost-us 3`.
`dump_top_class.patch` adds the dump, and a switch with which the replicas of a site stall together.

| Workload | Syncs | Stalls |
|---|---|---|
| `slow_syncs` | 2.5 ms | Those of `contended_hosts.toml` |
| `stolen_machine` | 1.5 ms | Of whole sites. One hot site is frozen two thirds of the time, as the worst machine of `growth` was |

| Misses with seed 1, by where they ended | `slow_syncs` before | After the first change | `stolen_machine` before | After |
|---|---|---|---|---|
| Refused: no time for the votes | 6 | 1 | 284 | 285 |
| Aborted at the control point | 67 | 12 | 433 | 345 |
| Aborted after a proposal, a restart or an election | 7 | 7 | 60 | 40 |
| Committed, and answered late | 1 | 8 | 67 | 89 |
| A parent failed, or a site was unreachable | 7 | 0 | 64 | 69 |

## Changes

1. **No reserve for a fault while stalls recur.** P2 assumes that nodes get a CPU within a few milliseconds. Where a leader is frozen for 12.5 to 40 ms again and again, the reserve
   aborts what a stall has delayed, to keep a promise that the next stall breaks anyway. A top-class attempt with such a home or participant now reserves its decision, the witnesses' release of its locks, and the queueing.
   Without recurring stalls nothing changes. The cost is a late answer if a cut link or a failover meets such an attempt near its deadline. Replicas that span sites keep the reserve, because their failover is longer than most stalls.
2. **No early recovery for a home whose stalls recur.** After 25 ms of silence beyond the recurring stall, participants had the witnesses abort attempts that home would still have committed. They now wait for the attempt's recovery time, or until home is unreachable.

Both only move timers, so the Spin models are unchanged. Top-class misses of about 21,000, with seeds 11, 12 and 13, which I did not tune on:

| Engine | `slow_syncs` | Late answers and locks | `stolen_machine` | Late answers and locks | Its witness ballots |
|---|---|---|---|---|---|
| Before | 104, 128, 112 (99.46%) | 0 | 1,371, 2,440, 1,390 (91.7%) | 812 | 8,457 |
| The first change | 33, 56, 40 (99.80%) | 1 | 1,132, 2,216, 1,150 (92.8%) | 858 | 7,452 |
| **Both** | 40, 41, 44 (99.81%) | 0 | 1,101, 2,139, 1,086 (93.1%) | 872 | 6,472 |

## Tried and not kept

| Option | Result | Why not |
|---|---|---|
| The top class ignores the queueing too | `stolen_machine`: 670 misses against 838, but 115 late answers against 26 | It trades P2 for commits |
| The lead is only the decision, and recovery starts later | 25 against 28, and 838 against 828 | No gain, and the locks of a lost home would be late |
| The queueing follows the faster witness | 1,038, 2,246 and 1,144 against the last row above | No gain. With two seeds it had looked like 5% |
| Witnesses are chosen by their recurring stalls | 128 against 99, with stalls of whole sites | The others are farther, and one acceptance of two suffices already |
| Every top-class prediction preempts | 29 against 28, and 797 against 838 | Within the noise |
| Predictions continue behind 1,000 queued tasks | 848 against 838 | No gain |
| That, and top-class tasks ignore the poll's limit after a stall | 216 against 255, at 50,000 actions/s of four classes | Probably an artifact: the simulator spaces all polls by 400 us, so the limit recovers slowly. A server polls again at once |

## What stands in the way

- **`contended_hosts`.** Half of the remaining misses in `slow_syncs` with seed 13 (22 of 44) are commits that were answered late. A smaller reserve would only add to those. The path has two log writes after the proposal, and `commit-path.md` has the designs that would shorten it.
- **`growth`.** The hypervisor took 93 s of CPU time from one machine, and its hot site missed 13,374 of 15,653 actions. Three of its hot neighbors, whose actions read and write there, missed 12,235 more. That is two thirds of all misses.
  All three replicas were on that machine, so no election helps. In `stolen_machine`, such a site leaves 93% after these changes.
- **`three_centers`.** It is unchanged. With 5,000 top-class actions/s alone, the simulator misses 35 of 55,797: 26 within 20 ms of the center's loss, and 9 at its leader's return. All lacked a vote at the control point, 25 ms after the reading.
  Real votes have a p99 of 23 ms, so jitter probably causes the other real misses, and only a later control point would help. The successor that serves 3.5 ms sooner (`commit-path.md`) is still neither modeled nor built.
