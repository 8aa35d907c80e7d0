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
