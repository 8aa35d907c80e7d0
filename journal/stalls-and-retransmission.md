# A stall is not a loss

On 96 virtual machines, one run had 3.6 million retransmissions for 2,641 dropped datagrams. Each stall of a process made every
peer's probe timer expire, often several times, and gave the stalled process more to read when it resumed.

The figures are from two `Connection`s in simulated time, as in `tests/net/stall_test.cpp`. Messages of 1,000 bytes have random
intervals. Stalls are those of `contended_hosts.toml`: frequent ones (1 to 16 ms after a mean of 25 ms) or rare ones (up to 25 ms after 500 ms).
A process's stall leaves the kernel's timestamps right. A machine's does not.

## Why the timer expired

| Cause | Change |
|---|---|
| It ran from the oldest chunk, although each later packet is already a probe: its ack shows any gap | It runs from the latest chunk, as in QUIC |
| Its margin followed the delay that the peer reports, which is that of the *newest* packet. In a flow that is small after any stall, and a stalled machine cannot see its stall at all | It follows the oldest delivered chunk's delay, as the sender observes it |
| After a stall of its own, the loop sent its heartbeats before it read the socket, and so expired every timer while the acks were waiting there | A timer expires only once the datagrams that arrived before it are read |

Retransmissions in 60 s, with a round trip of 1 ms and no loss:

| Mean interval | Stalls | Before | From the latest chunk | And the observed delay |
|---|---|---|---|---|
| 0.5 ms | About 1,800, of the process | 2,281 | 6 | 0 |
| 3 ms | The same | 1,212 | 336 | 2 |
| 3 ms | The same, of the machine | 1,869 | 962 | 2 |
| 20 ms | The same | 727 | 659 | 110 |
| 0.5 ms | About 110, of the process | 159 | 2 | 0 |
| 3 ms | The same | 151 | 96 | 40 |

What remains is a lone chunk whose receiver stalls after a calm period. Nothing tells that from a loss. A probe without data would improve
the counter only: it costs the same datagram, and a real loss another round trip.

## Real loss

Both changes repair a loss later, so a link that has shown one keeps the old timer for some timeouts. Needless probes are then bounded by
a multiple of the real losses. Mean delay of a lost message in ms, with a round trip of 3 ms and bursts of 6 ms, over 300 s:

| Mean interval | Loss | Before | 4 timeouts for each loss | 16 (chosen) |
|---|---|---|---|---|
| 1 ms | 0.3% | 6.9 | 7.0 | 7.1 |
| 3 ms | 0.3% | 6.5 | 7.2 | 6.7 |
| 3 ms | 2% | 6.9 | 7.3 | 7.0 |
| 20 ms | 2% | 7.5 | 8.2 | 8.6 |

The column for 4 lacks the observed delay. Four were too few, because lost acks also use them up. With a round trip of 20 ms the means differ by under 2%,
except for the first loss of a link. A sparse flow on a short, lossy link is the one case that became slower: timeouts repair most of its losses, so few acks show a gap.

## In the cluster

Three alternating runs on a quiet machine. The third of the new build had 3% steal time, and is in brackets. Other changes lie between the two builds too.

| Workload | Figure | Before | After |
|---|---|---|---|
| `contended_hosts.toml` | Retransmissions | 706,000 to 720,000 | 33,000 to 36,000 |
| | Datagrams, millions | 3.62 | 3.46 |
| | Top class on time, % | 96.2 to 96.8 | 97.0, 95.5 (93.5) |
| `lossy_wan.toml` | Retransmissions | 195,000 | 128,000 to 145,000 |
| | Top class on time, % | 99.25 to 99.42 | 99.20, 99.47 (97.9) |

So retransmissions were not what made the top class miss there: elections and relays were unchanged, and so was its share on time. I have not run it on separate machines.

## The congestion window

| Reaction to stalls | Change | Before | After |
|---|---|---|---|
| Four stalls of growing length looked like a growing queue, and engaged the window at the calm rate | A rise counts only if the previous packet was still queued when this one left | 52 of 400 runs of 10 s | 0 |
| On a link of 10 Mbit/s, a rare stall cut the window. The rate that it assumed fell to | The same check, which also keeps idle time out of the rate; a reduction needs two rounds with a queue, and is at most their excess delay | 56% of the calm least | Over 90% |

With frequent stalls on that link, the window's least value in each second averages 84% of the calm one, against 57 to 60%. Without the second round it
is 56 to 62%. Goodput did not change, because the link idles during a stall either way.

**Wrong guess.** I expected single stalls to engage the window. They never did: the ack after a stall echoes the newest packet, which has waited least.
It took a sparse flow on a path that is nearly always stalled.
