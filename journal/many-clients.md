# Thousands of clients at one site

Every client sent each replica a Hello every 50 ms, and up to one every 4 ms without a leader. With 1,000 idle clients, a replica received
63,000 datagrams a second and used 0.76 cores, and 60 of 3,081 trips were on time: each stall started a search, and the search prolonged the stall.

The Hello had nine jobs: finding the leader, noticing its silence, noticing a cut from it, reconnecting to a restarted replica, and sampling
the clock, the catalog version, the history mark, the minimum timeout and the layout. So it could not just be dropped.

| Option | Verdict |
|---|---|
| One longer interval for all | Not built. A relay would learn of a dead site only by a transaction that ends as unknown. |
| No Hello unless work is outstanding | Not built. A site with three clients would lose the early detection for nothing. |
| The leader sends heartbeats | Not built. It is the same number of datagrams, all on the busiest thread. |
| A budget that the site divides by rank (chosen) | The interval is 2 ms times the number of clients of the same or a higher rank, from 50 ms to 7 s. A small site behaves as before, and so does one critical client among 5,000 sensors. |

The cap of 7 s is just below the transport's keepalive, which would otherwise add its own datagrams. Idle Hellos and their replies are not
acknowledged, which saves a third of the datagrams and a wake-up.

## What replaces the frequent Hello

| Job | Now |
|---|---|
| A new leader | It announces itself to 32 clients every 400 us, by rank. Followers tell only their first 256. A passive client does not answer with a Hello. |
| A dead site | The first transaction after a silence waits for a Hello's reply, so it is refused and not unknown. That costs one round trip. |
| A cut, or a lost announcement | A request that waits 50 ms causes a probe, with jitter and a backoff of up to 1 s. |
| A stall | A passive client sends no copy of a request while its transport still retransmits the first. |
| A clock step | The announcement itself proves that the estimate is behind, and corrects it. The Hellos that refine it are spread over 0.5 s. |
| A slow clock sample | An estimate ages by at most 0.5 ms between two samples. Otherwise, after 7 s, a reply that took 7 ms would replace it. |

A third of the simulator's seeds make every client passive. I also ran the engine's tests once in that mode: 7 of about 1,600 differed. Two
compare latencies, which the extra round trip changes. In two, the first transaction after a restore aborts, because that is when the client
learns of it. In two, a publisher's history mark is too old to stop a site on snapshots; among hundreds of clients some mark is always recent.
The last is a call that is shed at a memory limit, which I did not trace.

## The limit

The transport refused the 4,097th client by not finishing its handshake, which looked like a dead site. The shard now refuses the Hello, so
the error reaches the user, and the transport admits 1,024 more sessions to carry those refusals.

**Wrong guess.** I first counted every accepted connection. A client that searches through both followers has three at the leader, so
repeated elections refused legitimate clients at under 5,000. Only direct connections count now.

## Handshakes

With 5,000 clients connecting on a loaded machine, one replica received 50,000 datagrams a second and had 745 sessions whose clients had
given up. Started handshakes waited in one queue with all retransmitted ClientHellos, for longer than their timeout of 1 s. A client's
ClientHello is now dropped while over 16 datagrams wait, before it has cost anything. The same load then left no abandoned session.

A limit on concurrent handshakes would let a few abandoned ones block all others. A bound on the waiting time would admit none on a starved
thread. A longer backoff of the clients would delay every reconnection in a small site.

## A restarted replica that leads

Such a leader has few sessions, so all publishers search and shake hands at once. Three mechanisms multiplied that load:

| Cause | Change |
|---|---|
| The leader counted few clients, and told the forwarded ones to send a Hello every 50 ms | A client keeps the longest interval that any replica has reported directly |
| Clients took a slow leader for a cut, and moved to the followers, whose messages use the socket of replication | A passive client first searches directly for an eighth of its interval. With 2,000 publishers and delays of up to 300 ms, 5,682 forwarded messages became under 200 |
| Each election reset the backoff of all probes | Only 2 s without a waiting request does |

**It is not solved.** With leadership forced onto a replica 1 s after its restart, 5,000 publishers still made the site miss nearly all trips
for the 14 s that I watched. The 5,000 handshake threads of the generators shared the machine, and left each node a quarter of a core, so
the run does not show what separate machines would do. But the clients sent several times their normal datagrams. Next steps: no handover to
a replica that has far fewer clients than its leader, and no retransmission of a passive client's first ClientHello.

## Measurements

Real processes on a machine with a load average of 22 to 76, so CPU times are high. The cores are those of one replica.

| Idle clients | Before | After |
|---|---|---|
| 1,000, beside 500 trips/s | 63,000 datagrams/s, 0.76 cores, 2% of the trips on time | 2,000 to 4,900 datagrams/s, 0.19 to 0.32 cores, 100% |
| 5,000, beside 500 trips/s | Beyond the limit of 4,096 | 2,000 to 4,000 datagrams/s, 100% |
| 5,000 alone | | 0.04 to 0.06 cores and 18 MB more than without clients |

| 5,000 publishers at 1 Hz, beside 500 trips/s of 100 ms | Trips on time | Publications accepted, and those within 100 ms |
|---|---|---|
| Steady: 0.34 cores at the leader | 1,673 of 1,673 | 12,050, all |
| The leader stops for 100 ms | 2,032 of 2,032 | 15,000, 14,982 |
| The leader is killed | 2,461 of 2,461 | 15,000, 14,887 |
| It restarts as a follower, and all clients reconnect within 9 s | 4,857 of 4,857 | 48,620, all |

An idle client still costs one Hello every 6 s, and nearly all of that is waking a cold thread. Fewer would need a longer idle timeout.

## Ranks and Hello intervals as built

A client's **rank** is that of the most critical work that it has started at the site: nothing, then readings, then transactions by
criticality. A stream ranks as criticality 14. A new leader announces itself by rank, to 80 clients a millisecond. A client also sends each
replica a Hello, which finds the leader and samples its clock and catalog version:

| The client | Sends a Hello |
|---|---|
| Has an open transaction or a stream, or at most 25 clients have its rank or a higher one | Every 50 ms, and sooner without a leader |
| Otherwise | Every 2 ms times the number of those clients, at most 7 s |
| And has a request that waits for 50 ms | Also within another 50 ms, and then at doubling intervals of up to 1 s |

In the last two cases:

- A transaction waits one round trip for the leader's Hello reply, unless the leader has replied in the last 75 ms. It is thus refused, not unknown, at a dead site.
- A publisher needs up to 0.5 s to notice an [unreachable site](../docs/cpp-client.md#unreachable-sites), and up to 2 s to use a follower after a cut from the leader.
- 5,000 clients need about 10 s to reconnect to a restarted replica. If it leads sooner, the site can miss deadlines for longer than that, so in a
  rolling restart, wait until its `firmdb_transport_clients` equals the others'.
