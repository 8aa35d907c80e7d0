# The storm on one shared disk

The storm passed on tmpfs and had 98.5% of the top class on time on the disk. I had searched for one
cause of long episodes at hot sites, and blamed checkpoints, applying and lazy syncs in turn. This time I
logged every loop iteration over 5 ms with its CPU, every sync over 8 ms, every election, and every time
that a send window closed. There were several causes, and my newest guess, the congestion window, never
engaged.

| Finding | Evidence | Change |
|---|---|---|
| Threads starve on the CPU that takes the disk's interrupts | 402 of 464 long iterations were on it | Nodes keep off it. By itself, on a contended host: 666 to 225 long iterations, and no gain in the on-time share |
| One slow commit made a lazy leader sync eagerly for 250 ms, which slowed the disk for everyone | 8,246 leader syncs in a run instead of about 1,200 | It syncs early only if one follower has the entry and the other is unusually late |
| Each millisecond of log latency cost five or six of deadline | Three writes are on the path, and the control point reserved more | Shorter recovery: `recovery-time.md` |
| A remote read waited for a confirmation round | 1.4 ms here, 6 to 11 ms of the top class's mean on separate machines | Removed. Below the logged ceiling a snapshot is the same under every leader |
| Probes fired before a busy loop could acknowledge | 62,899 chunks sent again with 15 datagrams lost | The timeout grows after a needless probe: 829 in a run half as long |

Closed-loop writers of 8 KiB show why the leaders must stay off the disk:

| Writers | Syncs/s | p50 | p99 |
|---|---|---|---|
| 1 | 4,400 | 0.2 ms | 0.6 ms |
| 24 | 22,900 | 1.0 ms | 1.9 ms |
| 36 | 20,300 | 1.7 ms | 3.2 ms |

The first, second and fourth change, a longer probe timeout and the new index (`memory-latency.md`)
together took the shortened storm from 99.978% of the top class, 98.2% of the lowest and a p99 of 50 ms
to 100%, 100% and 42 ms, in consecutive runs on a quiet host. I did not time the rest one by one.

## The hypervisor

The remaining stalls of 20 ms used 1 ms of CPU time: the host had descheduled the virtual CPU. I expected
idle-priority spinners to help, since a CPU that never halts needs no wake-up. They did not: 98.5 and 99.0%
with them, 98.5 and 97.6% without. With 150 s of steal in a 13 s run, the top class falls to 65 to 80%.
Every figure therefore needs its steal time beside it.

## Result

Three alternating runs of the unmodified storm, seeds 201 to 203, on a quiet host: 58258ad passed none,
with at worst 99.70% of the top class on time and a p99 of 47 to 56 ms. ecda4a0 passed all, with 99.998% and
38 to 39 ms.
