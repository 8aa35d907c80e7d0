# Baseline and roofline

**The baseline is commit 5865d92**, the first at which 36 processes carried the unmodified `storm.toml`
with no safety violation. `docs/performance.md` compares it with today's code.

## Estimated floors

Counted from the protocol, with this machine's costs: 200 ns a cache miss, about 0.1 us a batched message
at both ends, 1 to 3 us a program run.

| | Reading | Check | Action |
|---|---|---|---|
| Wide-area messages | 0 | 3 | 10 to 12 |
| Log records, each applied 3 times | 1 | 0, or 4 if it fires | 11 to 12 |
| Syncs in a row | 1 | 0 | 3 |
| Wide-area round trips | 0 | 1 | 2 |
| CPU over the cluster | 1.5 us | 7 us | 25 us |

At the storm's rates that is 0.3 + 0.3 + 1.3 = 1.9 cores. The cluster uses 15.5, **8 times the floor**.
Most of that is not per action: 32,500 actions/s take 13.5 cores and 65,300 take 14.7, averaged over
runs that are half calm. The rest is 36 loops that each wake up to 3,000 times a second with a cold cache
(`loop-pacing.md`, `memory-latency.md`).

## Distance from the goals, at commit 58258ad

| Goal | Measured | Bottleneck |
|---|---|---|
| 320,000 actions/s | 62,500 at 99% on the disk | A hot site would be home to 71,000/s, and its thread does 14,000. The disk takes about 4.5 GB in a storm of 580,000 actions, readings and checkpoints included, so it would bind next |
| p99 within 8 ms of the floor | 20 to 24 ms on tmpfs | The witness round takes 7 ms, of which 4.6 is the network. The rest is jitter, linger and loop pacing on about 20 hops |

I did not build votes sent straight to the witnesses. On the reference grid, participants two steps away
on opposite sides give 10.8 ms that way against 11.8, for three times the vote messages. Top-class
messages between sites are sent twice; I did not measure that by itself.

## Distance from the goals, at commit ecda4a0

| Goal | Measured | Floor or limit | Bottleneck |
|---|---|---|---|
| 320,000 actions/s | 92,000 to 98,000 at 99%; 137,000 on time when 326,000 are offered | 8 cores at 25 us an action | A hot site would be home to 71,000/s. Its one thread is about two thirds busy at 11,000 and sheds from about 21,000. In `capacity.toml` on a contended host its log latency was also 6 to 9 ms, against 3 |
| PostgreSQL x50 and x200 | x14 and x80 | 323,000 and 202,000 actions/s | The same thread |
| p99 within 8 ms of the floor | 19 to 21 ms | 4.6 ms for the witness, and three syncs of 1 ms | The median is 17 ms over: 8 for the witness round, 3 each for the vote's and the commit's log write, and the rest pacing and jitter |
| The storm on 8 cores | 99.9% of the top class, 17% of the lowest | 1.9 cores | It takes 12.7 cores, 6.7 times the floor, and about 9 at 2 ms pacing. Two thirds of a follower's time is wake-ups and datagrams, and the log threads take up to 3 cores |
| `overload.toml` | 99.1% of the top class, 14% of the second | About 3 cores | The same fixed costs: `overload-control.md` |

I again did not build several shards per site. Each would add two syncing writers to a disk that 24
already saturate (`shared-disk.md`), and three more loops' wake-ups. They would have to share one log and
one transport, which is the next design to try.

## Distance from the goals, at commit 9ced1f4

| Goal | Measured | Floor or limit | Bottleneck |
|---|---|---|---|
| 320,000 actions/s | 98,000 | 8 cores | At saturation the three hot leaders use 100% of a CPU, the nine others 55% to 88%, and the followers 5.5 cores together. By my estimate, perfect sharding would reach about 200,000 on 26 cores, so the cost per action must fall too |
| PostgreSQL x50 and x200 | x13 and x73, with 2.4% steal. At d4a9e3c, FirmDB had 92,314 and 81,063 actions/s, beside 5,200 and 969 in the same `make compare` | 323,000 and 202,000 actions/s | The same thread. On uniform keys, single late answers ended the search |
| p99 within 8 ms of the floor | 20 to 23 ms | Unchanged | Unchanged |
| The storm on 8 cores | 99.78% of the top class, 48% of the lowest | 1.9 cores | It needs about 8 cores on average at 1 ms pacing, 4 times the floor, and gets 7 beside the disk's interrupts |
| `overload.toml` | 99.98% of the top class, 29% of the second | About 3 cores | CPU. The second class reached 55% in short runs, at the cost of the top class: `overload-control.md` |

## Distance from the goals, at commit 1b00579

Three alternating runs of each on a quiet host, seeds 204 to 206:

| | 8232b59 | 1b00579 |
|---|---|---|
| Storm: top p99, ms | 38.1, 38.0, 37.9 | 36.1, 35.9, 35.8 |
| Storm: cores | 12.7, 12.8, 12.8 | 11.0, 10.8, 11.0 |
| Storm on 16 cores: top p99, ms | 42.3, 41.5, 43.3 | 42.2, 44.0, 41.8 |
| On time of 326,000 actions/s | 116,300, 134,500, 120,600 | 111,800, 97,500 (0.9% steal), 129,900 |

The fixed costs fell, and the capacity did not rise; it may have fallen a little. At ten times the sustained rate,
the top class had 98.3% and 98.4% on time, against 99.8% at 9ced1f4. I have not traced that, or compared them in pairs.

**What several shards per site would gain.** I measured that by giving the load to more sites, each of which is
one shard. Each row is one run of 3 or 4 s at the peak; the last three were on a slower host.

| Layout | Offered actions/s | On time |
|---|---|---|
| 12 shards, 3 of them hot | 326,000 | 98,000 to 130,000 |
| 12 shards, even load | 326,000 | 183,000 |
| 12 shards, even load | 196,000 | 90% |
| 18 shards, even load, shedding for CPU contention off | 196,000 | 93%, and the top class fell from 99.95% to 98.9% |
| 15 shards, 6 of them hot | 163,000 | 92% |

Perfect sharding would give about 1.5 times today's rate. Beyond 12 shards there is almost no gain, because each adds three
processes and two syncing writers to a machine that is then full. It is still not built, and alone it would not
reach 320,000: an action costs over 100 us of CPU time at that load, four times the floor.

| Goal | Measured | Floor or limit | Bottleneck |
|---|---|---|---|
| 320,000 actions/s | 98,000 | 8 cores | A hot site's thread, and then the machine |
| PostgreSQL x50 and x200 | x16 and x87 | 323,000 and 202,000 actions/s | The same |
| p99 within 8 ms of the floor | 18 ms | Without any witness, the mean is still 7.8 ms over | `witness-round.md` |
| The storm on 8 cores | 99.61% of the top class, 29% of the lowest | 1.9 cores | With the coarsest pacing, a steady storm takes 8.8 cores: 5.1 for leaders and 3.7 for followers |
| `overload.toml` | 14% to 31% of the second class | About 3 cores | CPU: the top class alone is 82% of a storm. A cold leader spends 22% of its time sending datagrams |

## At commit ea70cd6

Nothing in the cost of an action changed, and neither did the bottlenecks above: 98,000 actions/s, 19 to 20 ms over the floor, 99.86% and
49% on 8 cores, and 27% to 36% of the second class in `overload.toml`. The PostgreSQL comparison was not repeated.

I had suspected the top class's laxer feasibility test of the 98.4% at ten times the load. In one short run each, the top class had 99.4% with it
and 97.5% without. The audit's 75% of checks seems to follow the host: on a slow one, log writes took 10 to 36 ms and the sites shed; 15 minutes later,
with early release and the watchdog, nearly all checks committed.
