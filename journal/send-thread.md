# A saturated leader's datagrams

## Problem

In `hub.toml` at 250,000 actions/s, the eight leaders of the hub are saturated, and a fifth to a third of their time is sending. A send thread had
raised the lowest class from 76 to 90%, but made the top class late ([cpu-placement.md](cpu-placement.md)). The hub runs below use that workload with a peak of 5.5 s
and a ramp of 1 s, on a machine that ran nothing else, with LTO and the profile. Steal is in CPU seconds for a whole run.

## What a hub's leader exchanges

One leader in one second of the peak, from a private build with counters. It starts about 31,000 actions in that time.

| Peer | Datagrams sent | Their bytes, MB | Datagrams received | Their bytes, MB |
|---|---|---|---|---|
| Its 7 sibling shards | 10,400 | 5.8 | 10,100 | 5.5 |
| The 5 other sites | 4,800 | 10.3 | 4,000 | 1.8 |
| Clients | 2,700 | 8.1 | 8,900 | 1.7 |
| Its 2 followers | 1,500 | 12.8 | 1,600 | 0.1 |
| For each action | 0.63 | 1,190 bytes | 0.79 | 290 bytes |

One `sendmmsg` serves an iteration, about 2,400 a second or 0.08 for each action. A flush already makes one datagram for each peer: in a smaller run, under 1% were
a second one. So segmentation offload has nothing to merge. On a loaded host a datagram cost 12 us in `sendmmsg`, over a third of it for waking the receiver, and
about 7 us at its receiver.

## Why the send thread was late

It sent whole batches under a flag. When it lost its CPU, which it shares with followers, all later datagrams waited too, and with a full ring the loop blocked.

| Option | Verdict |
|---|---|
| CPUs of its own | 26 CPUs have none to spare |
| A lower priority (`nice` 10) | 73% of the lowest class, an election and 5 late answers, in one run |
| The thread claims one run of datagrams at a time, and the loop takes back the rest after 0.5 ms | **Chosen.** The loop never waits, and a thread without a CPU holds one run at most |

The loop offers a batch only if the thread is not overdue, so crowded CPUs fall back to direct sends without a delay for each batch.

| The first version, one run each | Steal | Top class, % | Lowest class, % | Checks, % | Sending, % of a leader |
|---|---|---|---|---|---|
| No thread | 22; 11 | 99.57; 99.96 | 36; 44 | 53; 54 | 21 |
| The thread | 6; 17 | 99.87; 99.89 | 83; 48 | 61; 54 | 14.5 |
| And a linger of 1.6 ms for all messages to siblings | 0.7 | 99.89 | 76 | 57 | 12.6 |
| The thread, and twice the credits | 0.4 | 99.87 | 79 | 72 | 13.6 |
| Both, and poll slices of 0.7 ms | 14 | 93.6 | 61 | 63 | 12 |

The steal hides all but the last column. The linger sent 16,400 datagrams a second instead of 18,800, and is not kept. The thread got 55% of the batches, and the loop took back part of a fifth of those.

## Three further changes

| Change | Reason, and what is measured of it alone |
|---|---|
| The thread that sends a record also encrypts it | Nettle's encryption was about 3% of a saturated leader's samples. Its gain alone is not measured |
| After a batch, the thread sleeps until the next one is likely, instead of polling every 60 us | All send threads used 1.7 cores, about twice the time that they took off the leaders. Its gain alone is not measured |
| Not kept: an ack says that its node is busy, and a client then sends to it at most once in 400 us | At a quarter of the load on 2 shards, on a loaded host, a leader received 1,900 to 2,900 client datagrams a second instead of 3,000 to 4,300 |

On a loaded host, five alternating pairs of `firmdb-bench increments --rates 150000` showed no difference: 103,000 to 128,000 commits a second before and 114,000 to 150,000 after.
With `RETURNING`, both builds had a run that collapsed to under 5,000 a second. I did not trace that.

## Result

481749e9 against that commit with all of the changes above, alternating. The p99 is that of direct top-class actions in the storm.

| Hub, three pairs | Top class, % | Lowest class, % | Checks, % | Top p99, ms | Cores | Steal, % |
|---|---|---|---|---|---|---|
| Before | 100; 100; 99.84 | 71.3; 68.2; 42.2 | 55.6; 55.1; 54.1 | 38.8; 41.6; 57.3 | 16.7; 16.6; 16.2 | 0.1; 0.1; 1.1 |
| After | 99.998; 100; 99.94 | 87.4; 84.9; 72.6 | 60.8; 60.0; 55.1 | 42.9; 42.0; 50.7 | 18.2; 18.1; 18.0 | 0.1; 0.1; 0.5 |

No answer was late. **The goal is missed,** and in the two quiet pairs the top class's p99 rose by 4.1 and 0.4 ms. The launcher now uses the thread with up to three followers on a CPU, if the leaders have their own.

| Other workloads | Before | After |
|---|---|---|
| `capacity.toml` at 192,000/s: lowest class and checks in %, top p99 in ms | 92.6, 78.8, 31.6 | 96.5, 81.8, 29.4 |
| `overload.toml`: top and second class in %, late answers | 99.946, 13.8, 6 | 99.984, 14.7, 3 |
| `firmdb-bench overload --rows clients`, one run: peak a second, trips on time in %, late answers | 172,000, 100 and 99.71, none | 114,000, 81 and 90, 81 and 37 |

The last row is noisy: it once had 80.6% without these changes. The spacing of clients' datagrams is the likely cause, because it delays a client's critical requests too, so it is only in
`experiments/transport/client_spacing.patch`. **That cause is not verified, and every "after" figure here includes the spacing.** The send thread without it has no run on a quiet machine.

## Removed

The spacing was not the cause. Without it, at 413f9ef0, the `clients` row still lost trips, and the short hub's gain did not hold at full length.

| Build | `clients`: trips at 2 and 10 times, % | Late | Peak a second | Full-length hub: lowest class, %; cores |
|---|---|---|---|---|
| With this thread, three runs | 83, 76; 91, 97; 80, 78 | 49 to 106 a run | 119,000 to 184,000 | 67.6, 47.8, 78.1; 16.3 to 16.6 |
| Without it, three runs on another host | 99.2, 99.9; 86.6, 94.1; 99.4, 100 | 0, 9, 0 | 200,000 to 217,000 | 72.4 in one run; 14.8 |

The top class comes first, so the thread is now `experiments/transport/reclaiming_send_thread.patch`. Why it delays trips under a flood of clients is not traced. Without it, the steps under 99.5% but one had an election.

## What stands in the way

**The machine is nearly full.** At the peak, with the first version, the shards' threads used 17.6 cores, the send threads 1.7 and the storage threads 0.5, without the kernel's I/O workers. The 12 CPUs that 26 followers
share are the scarce ones: a follower waited for a CPU 24% of the time, as long as it ran. Moving work to a thread there lengthens the log's latency. The other five leaders are 80% busy.

| % of the time of a hub's leader, which is 94% busy | Work |
|---|---|
| 35 | Running checks and actions, and the rest of the leader's poll |
| 17 | Not attributed, because of inlining. It includes the direct sends |
| 14 | Replication, and applying the log |
| 10 | Clients' requests, mostly readings and their rules |
| 9 | Receiving and decrypting datagrams, with the link emulation |
| 5 | Other shards' messages |
| 4 | Building packets |

No function has over 2.7%, except `memmove` with 5.3% from a dozen callers. With twice the credits, a leader had a ready task after 90% of its polls, and never waited for its log, so neither
the credits nor the log is the limit. Passing needs the last tenth of the actions and a third of the checks, which is more than all the sending that remains.

| Not built | Most that it could save of a leader, estimated |
|---|---|
| Shared memory between the shards of one machine | The kernel's part of half of the datagrams: about 8% |
| A key prefix in the tree of ordered rows | 1.3%, but a row would take 154 bytes, against a goal of 150 |
| The client merges the publishes that wait for one datagram | The fixed cost of about 4,000 requests a second; not measured |

**Wrong guess:** that the limit of 256 KiB on a leader's unapplied log held back the lower classes. At most 4 of about 5,000 polls a second ended there.
