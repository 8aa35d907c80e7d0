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
