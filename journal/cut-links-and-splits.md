# Cut links and splits

## Problem

In `partial_partition.toml`, a participant that had lost its link to home kept its intents until the repair. With
`nearest_sites` home is the only decider, so no witness could answer instead. In `split_cascade.toml`, two kinds of fired
transaction had no answer until the repair: children whose handoff was lost, and proposed actions whose home had lost both
witnesses. The simulator excused all three, because it counted both ends of a cut link as unavailable.

`tests/engine/partition_test.cpp` reproduced them first: 28 of its 59 cases failed.

## Relays

| Option | Verdict |
|---|---|
| Route everything around a silent link | Not built. Every control point would need the detour's round trip, and a failover would divert a site's whole load. |
| Let a reachable follower forward to its leader | Not built. It does nothing with `same_site`. |
| Relay only once a link has been silent for 25 ms | Too late by calculation: 25 ms and a relayed round trip exceed the failover reserve. |
| Relay what finishes work, and after only 5 ms near its deadline | Chosen. It replaces the handoffs' own relay. |

A failover looks like a cut link, so the copies are wasted just when a new leader is busiest. In the first version, a relay
without contact to the destination forwarded to all its replicas, and one relayed request made the receiver relay everything for 25 ms.
The latest lock release in `TimeLimitTest`, in simulated ms past the deadline:

| Paused leader | No relay | First version | Only to the leader, and by the reported silence |
|---|---|---|---|
| Home | 11.0 | 11.5 | 10.5 |
| Witness | 4.5 | 16.5 | 6.0 |
| Participant | 4.5 | 22.0 | 4.5 |
| Farthest participant | 9.5 | 25.5 | 12.5 |

In `partial_partition.toml`, each of the ten leaders beside no effective cut relayed at most 8 messages in the whole run.

## Children

The prepare's slot header describes the children whose home is the receiver. They are logged with the vote, so they need no
record or message of their own, and a slot without them grows by one byte. An entry ends with the handoff or the parent's abort, which
both arrive eventually, so a refusal's tombstone needs no timeout.

The cost is a refusal for a child that never fired, if the parent aborts and its site does not learn that in time. Waiting for the
parent's outcome is what P2 forbids, and `outcome_unknown` is not allowed for a child. For the same reason the contingency does not run.

## Two more causes in `partial_partition.toml`

With the relay, the file had no violation, but only 99.82% of the top class on time. The misses were spread evenly over the storm, also
outside the faults. A parent reserved a round trip, a failover and three log writes for its remote child's handoff, in addition to its own failover:
about 72 ms of a 90 ms deadline. A child that its site expects needs none of that.

In that run, the second fault made no transaction fail. The leaders of sites 6 and 8 had been elected at other locations at the
start, and nothing ever moved them. A cut between such a leader and its own site would have stopped that site's
sensors and clients, so the leadership now returns after 5 s.

At first it returned only to a replica without recent stalls, like a handover after starvation. Three leaders then returned only during the
measurement. Site 4's seems to have been at location 5 throughout the first fault, which cut it off from site 6 too: 98.84% on time. Outside that fault,
that run had 29 misses, against about 10 a second before.

## A child at the wrong site

One of two later runs of `partial_partition.toml` had 2 violations: a child "was not answered at its running site", about 107 ms into the
one-way cut. `FiringFactory::select_home` kept a child at its parent's home if its site was unreachable, or had been silent for 25 ms
and the child had under 100 ms left. Before relays, a parent that wrote at such a site could not commit. Now it can: in a one-way cut
its prepare arrives directly, and the vote is relayed.

It was rare because two thresholds barely overlap. A site is unreachable after 100 ms and two round trips, and a parent is refused once
the outage exceeds half of its remaining time, at most 150 ms in that file. `OneWayCutTest` reproduced both branches: 3 of its 4 cases failed.

| Option | Verdict |
|---|---|
| Refuse the parent as soon as the site is unreachable | Not built. It loses parents that can commit, and leaves the 25 ms branch. |
| Never move a child | Not built. A child whose site does not vote would have no answer until the repair. |
| Never move a child away from a participant | Chosen. If the parent commits, that site has logged the child. |

## Children that their site did not expect

Two kinds of remote child were answered only after a split's repair. Violation 6 of the workload format requires an answer from the
child's site because that site "votes on its parent", and the format draws each child at a site that its parent writes.

**Children beyond a parent's first 64 KiB** were left out of the prepare. A workload file can have 256 children with 40 keys each, so
their answers are due. In a test with 256 children of 1,900 bytes, only 33 were refused on time. The limit was unnecessary and is gone:
a transaction's children have at most 512 KiB of arguments, so the vote stays below the 3 MiB of a log entry.

**A child at a site that its parent does not write** occurs in no workload, which `TraceTest` now checks. It remains a stated limit of P2,
as does a rule whose action has another `site` than its sensor.

| Option | Verdict |
|---|---|
| Make the child's site vote without writes | Not built. A local or read-only parent would need a vote and a witness round, and would abort when that site is cut off. |
| Notify the site without waiting for a vote | Not built. The same split loses the notice. |
| Let the parent's home refuse an unconfirmed handoff | Unsafe. The handoff may have arrived, and the child may have committed. |
| Hand over in two phases, so that the parent's home can refuse | Not built. Each such child would take another round trip and log write, and its own site would still not answer. |

## A leader behind another location's cut link

After those fixes, three runs each of `partial_partition.toml` and `split_cascade.toml` had no violation, but seed 813 of the first had
only 99.83% of the top class on time. Site 10 changed its leader twice, for an unknown reason, and had most of the misses in the worst
windows, all during the cut from 5 to 6. One of its replicas is at location 6. A leader there shares that location's cut links, and
waited 5 s before it returned.

It now returns as soon as a site is unreachable for it but not for all of its contacts. A replica does that at most once in 5 s, so a
home replica that keeps losing the leadership causes no series of handovers. A shorter interval for every return was not built: it would add
handovers under stalls. The same seed with site 10's leader paused at 4,500 ms for 100 ms, one run each:

| | Top class on time | Worst 200 ms | Violations |
|---|---|---|---|
| Return after 5 s | 99.26% | 85.8% | 337 |
| Also at a cut link | 99.99% | 99.2% | 0 |

The violations had another cause. The second fault cut location 6 from location 10 just before the return, and nothing relays
clients' messages or a handover. The second run avoided that only because the first fault had already moved the leader back.

## A leader that is cut from its own site

Both kinds of return need contact with the home replica, so this leader stayed until the repair. In a simulated cut of 8 s, in either
direction or both, none of 30 local transactions committed. With the leadership forced to the third replica, all 30 did.

A probe reply now says whether its sender reaches the home replica. If a follower reports that for 150 ms while the leader does not reach it,
the leader hands over to that follower. One report is not enough, because two replicas observe a stop or a restart up to a probe interval
apart. Detection takes 250 to 450 ms by calculation, and answers are still late meanwhile. A flag in every acknowledgement would save only
one interval of 100 ms. In the first version the home replica, which never probes itself, handed over too.

The gap remained while the home replica was paused or dead (0 of 30 again), until [followers forwarded](bugs/history_client_cut_from_leader.md) clients.
No handover could close it. The shard then has no process at that location, so its
replicas exchange the same messages with and without the cut.

| Option | Verdict |
|---|---|
| Hand over whenever the home replica is silent | Not built. It adds a handover to every failure of that replica, may move the leader behind the cut, and misses a later cut. |
| Probe other shards' replicas at the site's location | Not built. It needs a new exchange between shards, because followers send their heartbeats only once a second. |
| Let clients report a silent leader to the followers | Not built. It changes the client protocol, and one client's bad link could move the leader. |

## Recovery through a slow relay

Seed 752 of `partitions` fails `P2.locks_released` at d395342. Later commits pass it without addressing the cause, which **remains**.
Home is site 5, and its witnesses are 4 and 6. Site 4 holds the lock. The deadline is at 567.3 ms, so the limit is 587.3 ms.

| Time in ms | Event |
|---|---|
| 509 | The link between the witnesses is cut. |
| 539 | Home plans the recovery for 556, from their last reported round trip of 8.1 ms. The first report of the cut arrives at 546. |
| 549 | A split removes home and site 2, the two near relays. Only site 0 is left. |
| 558 | Site 4 starts the recovery as planned, waits for a proposal and logs its ballot. |
| 568 | It sends the ballot through site 0. |
| 602 | The reply arrives, after 32.5 ms on the links and one log write. |

The ballot needed no retry, and took the only path. With two log writes it needs 36 ms, so it had to start within 3 ms of the split,
and home's heartbeats are 20 ms apart. The case is outside two timing assumptions in `docs/promises.md`, one fault near a deadline and a
relay of a few milliseconds, but violation 7 of the workload format does not excuse it.

| Option | Verdict |
|---|---|
| Skip the wait for a proposal | Not built. It saves about 6 of the 15 ms. |
| Select other witnesses, or reserve more, once they report a cut | Not built. It would help with older cuts, but this report came after the prepare. |
| A witness votes no, or recovers early, while its partner is silent | Not built. A single stopped witness would then abort transactions that commit now. |
| Always reserve a round trip through the slowest relay | Not built. It would suffice, but adds about 22 ms to the recovery lead here without any fault. |
