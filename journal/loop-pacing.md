# Pacing the event loop

A node that wakes for every datagram serves batches of one, and its peers pay for an inter-processor
interrupt with each send. Twelve nodes used 4 cores at 1,000 actions/s.

I made the loop sleep, without watching its socket, until a least interval had passed since the last
iteration began. `storm.toml` shortened to 11.5 s, on tmpfs, one run each, before leaders were pinned:

| Interval | Server cores | Lowest class on time | Top class p50 |
|---|---|---|---|
| 0 | 19.2 | 78.8% | 36.8 ms |
| 250 us | 17.3 | 91.8% | 35.1 ms |

On the shared disk, 0, 250 and 500 us gave 17.9, 16.9 and 14.7 cores, the last also with lazy leader
syncs. I had expected to pay latency for this. At 250 us the shorter queues paid it back.

Next I let the interval follow wake-up lateness, at 6 times its mean and up to 1.5 ms, so that an
oversubscribed machine would batch more. `smoke.toml` then passed on 2 cores. But a contended hypervisor
also wakes threads late. On such a host the storm used only 11 cores, and the top class's median rose
from 32 to 44 ms. The factor is now 2, between 0.3 and 1 ms. A loop that has received at most one
datagram and has no timer due does not pace, so an idle cluster still answers at once.
