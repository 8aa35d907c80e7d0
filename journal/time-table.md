# Where the time goes

The main job takes a reading through a cross-site check to a commit on several sites. Shares are of offered work, top class first.
`firmdb-bench run` now prints these tables itself (`docs/benchmark.md#the-report`); those of 974354f came from separate tools.

## 974354f at full size

One run each. Times are p50 / p99 in ms, of direct top-class actions in the storm phases. The check's reads overlap the votes.

| Stage | `storm`, one machine | `storm`, a machine for each of 36 nodes | `growth`, a machine for each of 96 sites |
|---|---|---|---|
| Reading to check | 1.7 / 2.8 | 3.6 / 10.7 | 2.5 / 14.6 |
| Votes | 10.4 / 14.9 | 18.7 / 42.6 | 28.1 / 95.4 |
| Witness | 7.0 / 9.1 | 11.7 / 21.3 | 14.6 / 48.8 |
| Home's log, and the answer | 2.0 / 4.6 | 7.5 / 18.6 | 6.0 / 30.5 |
| Total | 21.4 / 28.9 | 43.0 / missed | 64.4 / missed |
| **Limit** | About 19.5 | 17.5 / 88 | 24.6 / 74 |
| On time | 100% | 98.4% | **77.3%** |
| **Its limit** | 100% | 99.6% | **99.7%** |

**How the limit was counted.** On one machine it is the network floor plus a witness's round trip. On separate machines it is a bare commit, measured with plain datagrams on the same machines during the
same peak: the slowest of three peers, then the first of two, plus 11 ms for the emulated delays. It had no log write, so it is too low; the benchmark's own probe adds two.
The `growth` run is void, with 6.8 ms of send lag in the generators.

The machines had 6 virtual CPUs, and their traffic passed through user-space tunnels. During the peak of `growth`:

| For each machine | Median | 90% | Last |
|---|---|---|---|
| Computing: busy cores, of which the three nodes | 2.85, 1.38 | 3.29, 1.61 | 3.52, 1.74 |
| Computing: the busiest thread, cores | 0.70 | 0.77 | 0.87 |
| Sending: datagrams a second | 18,600 | 24,000 | 27,100 |
| On disk: share of the time | 30% | 45% | 51% |
| Waiting for a CPU of the machine, cores | 0.59 | 0.99 | 1.13 |
| Waiting for the hypervisor, cores | 0.33 | 1.69 | 2.21 |

**Why the last were last: they waited for others.** No thread was saturated, and hot sites with almost no steal still missed 70 to 85% of their actions. Machines stall, and FirmDB treats each stall as a failure. With no fault injected,
the run had 200 leader changes, 4.4 million relayed messages, and 3.6 million retransmissions for 2,641 dropped datagrams. Half of the top class's misses were refused before they were tried.
So the first thing to change is how the nodes coordinate, and the second is how much each one does.

## The same failure on one machine

65d9743b has the protocol of 974354f and a new record layer. Three runs each on a quiet machine with 32 virtual CPUs, without the optimization profile, and with at most 2 s of steal in a minute. Cells are the
median / 90% / last node of the middle run, in percent of the main thread's time at the peak.

| | `storm`, leaders | Followers | `contended_hosts`, leaders | Followers |
|---|---|---|---|---|
| Computing and receiving | 38 / 68 / 69 | 13 / 19 / 20 | 40 / 50 / 76 | 25 / 41 / 59 |
| Sending | 13 / 14 / 16 | 3 / 3 / 3 | 12 / 17 / 17 | 5 / 10 / 14 |
| Waiting for a message or timer | 48 / 56 / 56 | 85 / 87 / 87 | 44 / 59 / 66 | 69 / 84 / 85 |
| Of all that, on a CPU | 57 / 84 / 84 | 19 / 24 / 24 | 51 / 59 / 61 | 31 / 57 / 65 |
| Of all that, queued for a CPU | 0 / 0 / 0 | 10 / 17 / 18 | 7 / 16 / 20 | 12 / 20 / 24 |
| Of all that, stalled | 0 / 0 / 0 | 0 / 0 / 1 | 2 / 24 / 25 | 3 / 25 / 26 |
| Beside it, a log write in flight | 5 / 6 / 6 | 66 / 68 / 70 | 33 / 42 / 49 | 41 / 56 / 58 |
| Datagrams a second | 7,600 / 10,700 / 10,800 | 1,200 / 1,300 / 1,300 | 8,100 / 11,100 / 12,500 | 2,200 / 10,200 / 10,400 |
| Retransmissions a second | 32 / 139 / 153 | 1 / 2 / 2 | 2,300 / 3,500 / 3,700 | 86 / 2,400 / 2,800 |
| Relayed messages a second | 63 / 104 / 116 | 0 | 1,200 / 1,700 / 1,900 | 54 / 1,900 / 2,000 |
| A site's top class, p99 in ms | 27.3 / 29.1 / 29.2 | | Over 1% missed at most sites | |
| On time, over the three runs | 100% | | 96.1 to 96.4%; lowest class 72 to 74% | |

In `storm` the tail between sites is under 2 ms, and the last ones are the corners of the grid, which wait for their longer round trips. In `contended_hosts` the last is site 5 in every run, with 1,200 to 1,400 misses: it is both hot and stalled a quarter of the time.
A node counts as a leader if it led at the end of the peak, so 145 elections blur the two groups there.

## After the changes to the reserve, hedges, elections and transport

`contended_hosts` at e2b56e0b, with the optimization profile, on the same kind of machine. The cells are those of the run with the median share on time.

| | Leaders | Followers |
|---|---|---|
| Computing and receiving | 31 / 58 / 66 | 10 / 17 / 17 |
| Sending | 13 / 17 / 18 | 3 / 3 / 3 |
| Waiting for a message or timer | 55 / 57 / 57 | 87 / 90 / 92 |
| Of all that, on a CPU | 50 / 74 / 77 | 17 / 22 / 24 |
| Of all that, queued for a CPU | 0 / 1 / 2 | 8 / 18 / 21 |
| Of all that, stalled | 2 / 23 / 24 | 2 / 21 / 26 |
| Beside it, a log write in flight | 66 / 78 / 78 | 66 / 71 / 72 |
| Datagrams a second | 9,300 / 12,400 / 13,500 | 1,500 / 1,900 / 2,000 |
| Retransmissions a second | 148 / 223 / 245 | 8 / 9 / 10 |
| Relayed messages a second | 253 / 293 / 305 | 0 |
| A site's top class, p99 in ms | 66 / 86 / 92 | |

| Three runs each | Profile | Top class, % | Lowest class, % | Late answers and locks | Elections | Cores |
|---|---|---|---|---|---|---|
| 974354f | No | 94.7 to 96.0 | 56 to 63 | 48 to 133 | 134 to 157 | 13.2 to 13.3 |
| New record layer and sockets | No | 96.1 to 96.4 | 72 to 74 | 68 to 203 | 145 to 149 | 12.9 to 13.2 |
| And no retransmission for a stall (one run had 3% steal) | No | 93.5 to 97.0 | 66 to 75 | 43 to 115 | 140 to 171 | 12.8 to 13.1 |
| And the reserve, hedges and elections | No | 99.47 to 99.68 | 93.6 to 97.4 | 26 to 47 | 36 to 38 | 11.9 to 12.3 |
| e2b56e0b: also the sensor store, Nettle and refusals during a backlog | Yes | 99.75 to 99.81 | 98.7 to 99.7 | 5 to 6 | 29 to 33 | 9.6 to 10.1 |

The rows are from different hosts, and the last one cannot be compared with the others for CPU time: the profile alone took about a core from the storm of 974354f (10.8 to 11.2 without it, 9.8 to 10.4 with it).
With profiles on both and alternating, the storm fell from 9.8 to 10.4 cores to 8.6 to 8.8, and its datagrams by only 3%. The median top-class action takes 35 to 37 ms here, against 22 ms without stalls.

**What stands in the way of 99.9%.** Site 5 is still last, with 62 to 98 misses against at most 12 at any other site. Its own replicas are frozen a quarter of the time, and an action passes through its leader several times and its log twice.
The next gain needs a shorter commit path, not a smaller reserve: a quarter to a half of the misses are commits that were answered late.

In the fault workloads at a385aa19, `lossy_wan` had one late `outcome_unknown` in three runs, and none in six runs before the reserve changed. It was not traced, so the smaller reserve or the hedge budget may be its cause.

## Choices in the report

| Question | Choice |
|---|---|
| Sample `/proc` from outside, or count in the node | In the node, at one more clock reading for each iteration. It works with `--cluster` and on other hosts, and operators get the same metrics. |
| What counts as a stall | The first version counted every iteration of over 1 ms, which would have called a saturated leader a slow machine. It is now the working time without a CPU, plus wake-ups that are over 1 ms late. |
| Add a typical log write to the limit, or measure one | Measure it in each round, because a disk's stalls decide the limit's share on time, and not its median. |

## The storm on separate machines, after those changes

**The question.** `contended_hosts` imitates the machines' stalls, and its top class rose from 96% to 99.8%. Does that gain carry over to real machines, whose replicas are also 2 to 3 ms apart, and in which stage are the remaining
misses? One machine cannot say. The smallest cluster that can is `storm` with a machine for each of its 36 nodes and four for the generators, alternating with 974354f on the same machines.

The servers had 4 virtual CPUs and the generators 8. The new build is 97527b03 without link-time optimization or the profile, which 974354f had. Runs are in time order, 85 s apart, and a pair shares its seed.
All five are void, with 6 to 17 ms of send lag. None had a violation other than late answers.

| Run | Top class, % | Its limit, % | Lowest class, % | Top p50, ms | Bare commit p50 / p99, ms | Elections | Late answers | Most steal on a host, s |
|---|---|---|---|---|---|---|---|---|
| New | 99.50 | 100 | 94.3 | 36.4 | 18.7 / 33 | 14 | 47 | 29 |
| 974354f | 99.49 | | 98.7 | 35.6 | | 14 | 9 | 61 |
| New | 98.47 | 99.54 | 89.9 | 38.8 | 19.6 / 86 | 13 | 2,137 | 66 |
| 974354f | 96.07 | | 86.9 | 42.6 | | 29 | 60 | 46 |
| New | 99.01 | 98.71 | 99.3 | 40.9 | 23.3 / 144 | 20 | 151 | 88 |

**The gain is not shown here.** The machines changed more from one run to the next than the builds differ, as the bare commit's p99 shows. What did change is the kind of miss: 974354f aborted or refused 96 to 98% of its top-class misses, and the new
build answered 6%, 86% and 25% of them late as commits. So the shorter reserve does cost late answers when a stall outlasts it. Most of the second run's were at site 6, after the decision, and the host of that site's generator had the most steal.

| The first run, p50 / p99 in ms | Reading to check | Votes | Witness | Home's log, and the answer | Total | Limit |
|---|---|---|---|---|---|---|
| | 3.0 / 9.1 | 16.5 / 30.0 | 9.7 / 15.9 | 6.2 / 16.3 | 36.4 / 79.7 | 18.7 / 32.7 |

| The same run, % of the main thread: median / 90% / last | Leaders | Followers |
|---|---|---|
| Computing and receiving | 42 / 62 / 79 | 11 / 33 / 37 |
| Sending | 9 / 11 / 12 | 4 / 9 / 11 |
| Waiting for a message or timer | 43 / 69 / 80 | 83 / 89 / 90 |
| Of all that, queued for a CPU | 7 / 10 / 11 | 3 / 8 / 11 |
| Of all that, stalled | 3 / 8 / 10 | 1 / 8 / 15 |
| Beside it, a log write in flight | 42 / 49 / 62 | 32 / 49 / 53 |

The last sites were the three hot ones, whose machines stalled 4 to 10% of the time. One slowdown of 200 ms there held 256 of the 289 top-class misses.

**The answer.** On one machine the typical action is within 15% of its limit, and the tail is the gap. Here the typical action takes twice the bare commit, because each hop costs over 1 ms and each majority write 3 to 4.
So the sequential hops and log writes matter more than `contended_hosts` shows. The lowest class was shed as `overload` while the median leader waited 43% of the time.

## The next question for separate machines

`growth` had the largest gap at 974354f: 77.3% against a limit of 99.7%, with half of its misses refused before they were tried. Credits and the reserve have replaced what refused them. What share is on time now, and what are the
remaining misses? Only 96 machines can run that load, and two runs on them answer it.

## Growth on 96 machines, at 50489420

Two runs on 96 machines of 6 virtual CPUs, with the bare probe. Both are void for send lag, and neither had a violation other than late answers. The reports were not kept, so the stage times and each thread's shares are missing.

| Run | Top class, % | Its limit, % | Late answers |
|---|---|---|---|
| 974354f, on other machines | 77.3 | 99.7 | |
| First | 90.3 | 98.4 | 11,776 |
| Second | 93.1 | 99.4 | 5,262 |

The lowest class had 62 to 67%. The last sites were last because their machines stalled, up to 46% of the time. The misses are 6 and 11 times the limit's, against 76 times before and a goal of 2.

## The storm on one machine, after wide and live transactions, recovery and signals

One quiet run, with a new profile. Every class had 100%, with no election and no violation, on 9.1 cores. The limit is the network floor plus a witness's round trip.

| p50 / p99 in ms | Reading to check | Votes | Witness | Home's log, and the answer | Total | Limit |
|---|---|---|---|---|---|---|
| | 1.6 / 2.7 | 10.6 / 14.0 | 7.2 / 8.7 | 2.2 / 4.2 | 21.9 / 27.2 | About 19.5 |

| % of the main thread: median / 90% / last | Leaders | Followers |
|---|---|---|
| Computing and receiving | 27 / 49 / 50 | 11 / 16 / 17 |
| Sending | 12 / 16 / 16 | 2 / 2 / 2 |
| Waiting for a message or timer | 61 / 67 / 67 | 87 / 91 / 92 |
| Of all that, queued for a CPU | 0 / 0 / 1 | 10 / 17 / 17 |
| Beside it, a log write in flight | 5 / 5 / 5 | 65 / 69 / 71 |
| A site's top class, p99 in ms | 27 / 30 / 30 | |

The last sites (8, 3 and 0) waited for others; their threads were at most 45% busy. On another host, one pair against 50489420 had 8.44 cores against 8.25, and a p99 of 25.7 ms against 25.6. So the new features cost about 2% more than the cheaper actions saved.
`contended_hosts.toml` had 99.73% against 99.82% in that pair, with 0.5 and 0.2% of steal. The limit at higher loads is the home leader's thread: `cpu-placement.md`.

## The questions for the release's runs on separate machines

1. In which stage, and for which reason, does `growth` miss 7 to 10% of its top class? The last reports were lost, and one machine cannot run that load. One cluster of 96 machines answers it before the last changes.
2. After the last change: what do `storm` on 36 machines and `growth` on 96 reach beside the bare commit, what does the power loss of a hot site's leader cost, and at which load does the storm fail?

## The release at full size

The first `growth` column is 0006773c, and answers the first question. The others are 413f9ef0, on two further clusters. All runs are void for send lag, and none had a violation other than late answers and locks.
Times are p50 / p99 in ms. The limit is the bare commit with two log writes, measured during the same run.

| Stage | `storm`, first | `storm`, second | `growth` at 0006773c | `growth`, first | `growth`, second |
|---|---|---|---|---|---|
| Reading to check | 3.8 / 25 | 3.1 / 14 | 2.0 / 6 | 2.4 / 45 | 2.3 / 65 |
| Votes | 19.0 / 65 | 15.5 / 35 | 15.8 / 80 | 27.6 / 122 | 28.5 / 131 |
| Witness | 9.6 / 21 | 8.9 / 15 | 9.3 / 23 | 12.0 / 52 | 11.6 / 55 |
| Home's log, and the answer | 9.0 / 58 | 5.7 / 29 | 3.7 / 17 | 5.1 / 41 | 4.7 / 44 |
| Total | 44.7 / missed | 34.3 / 92 | 33.2 / missed | 59.3 / missed | 61.8 / missed |
| **Limit** | 27.4 / 100 | 28.6 / 109 | 18.7 / 167 | 31.9 / 326 | 32.2 / 163 |
| On time, % | 96.91 | 99.53 | 93.46 | 79.42 | 77.78 |
| **Its limit, %** | 99.32 | 98.95 | 98.32 | 95.41 | 96.75 |
| Misses over the limit's | 4.5 | 0.45 | 3.9 | 4.5 | 6.8 |

| Leaders' main thread, %: median / 90% / last | `storm`, first | `storm`, second | `growth` at 0006773c | `growth`, first | `growth`, second |
|---|---|---|---|---|---|
| Computing and receiving | 35 / 63 / 82 | 36 / 62 / 70 | 43 / 87 / 90 | 48 / 79 / 86 | 48 / 76 / 86 |
| Sending | 10 / 11 / 12 | 10 / 12 / 12 | 18 / 20 / 21 | 17 / 21 / 23 | 18 / 21 / 22 |
| Waiting for a message or timer | 54 / 60 / 71 | 49 / 71 / 74 | 38 / 50 / 74 | 33 / 59 / 83 | 32 / 59 / 83 |
| Of all that, queued for a CPU | 7 / 9 / 10 | 7 / 11 / 11 | 8 / 12 / 22 | 12 / 19 / 24 | 12 / 21 / 24 |
| Of all that, stalled | 3 / 9 / 10 | 2 / 7 / 8 | 4 / 12 / 46 | 14 / 39 / 49 | 12 / 38 / 50 |
| Beside it, a log write in flight | 50 / 60 / 62 | 40 / 56 / 56 | 13 / 62 / 84 | 57 / 80 / 87 | 52 / 80 / 84 |
| A site's top class, p50 in ms | 40 / 54 / 55 | 31 / 37 / 40 | 25 / 40 / missed | 50 / 141 / missed | 53 / 130 / missed |

**Why the last were last: slower machines.** The three last sites of each final `growth` run stalled 27 to 49% of the time. The median leader stalled three times as much as at 0006773c, so the fall from 93 to 78% does not compare the builds.
Nor do these runs show a gain from the [shorter reserve](reserve-under-stalls.md): the misses are 4.5 and 6.8 times the limit's, against 3.9 before it and 76 at 974354f, whose limit had no log writes. Late commits rose from 3% of the top class's misses to 9%.
The typical action is within twice the limit in every column.

| `storm` on the same 36 machines | Top class, % | Limit, % | What happened |
|---|---|---|---|
| A hot site's leader loses power | 71.5 | 92.9 | The benchmark's fault drops the node's unsynced writes. The site's commits stopped for 724 ms. Its two other replicas' machines had 50 and 54 s of steal, and one was lagging just after the fault. Site 6, without a fault, missed as many |
| 100,000 actions/s | 76.9 | 99.86 | Only 420 of 115,778 were aborted or refused. 26,353 were answered late, by up to 2.3 s, and 95% of the misses were at the three sites of one generator, whose machine had 102 s of steal |
| 200,000 actions/s | 78.7 | 81.3 | The busiest leader computed 91% of the time, and the two lower classes had 25 and 12% |

**The limit is first the path of outcomes to a stalled client, and then the hot leaders' threads.** I did not establish whether the backlog was in the generator or in the site's stream to it. The bare commit has no client, so it does not bound that stage.
