# Fewer datagrams

The goal was half of the storm's 143,000 datagrams a second and of the idle cluster's 30,000, without raising the top class's p99. The transport
alone cannot do that. Neither of the two designs below is in use. `experiments/transport/long_ack_delay.patch` has the first.

## What causes them

A private build labeled each datagram with the messages that had been queued since that peer's previous flush. Thousands a second, sent by the 36 nodes of
`storm.toml`, in one run on a machine with a load average of 48:

| Cause | Idle | Calm | Storm |
|---|---|---|---|
| Between sites: an urgent message | 0 | 1 | 57 |
| Between sites: the end of a linger | 0 | 28 | 16 |
| Between sites: only heartbeats | 7.5 | 3.3 | 2.9 |
| Between sites: only an ack | 1.3 | 2.0 | 19 |
| Between sites: only a copy or a retransmission | 0 | 0.1 | 5.7 |
| Replication: entries | 3.1 | 14 | 11 |
| Replication: heartbeats, confirmation rounds, acks, clock probes | 15 | 27 | 16 |
| To clients | 1.2 | 14 | 11 |
| A second datagram in one flush | 0 | 0.2 | 0.4 |

**Wrong guesses.** A flush already made one datagram for each peer. And acks already shared a datagram wherever data flowed both ways: another run showed
that leaders sent only 1,300 bare acks a second. The others came from *followers*, which received 24,000 messages a second from other sites, nearly all of under 60 bytes.
`send_recovery` addressed all replicas, and its messages are urgent, so with their acks they were about a fifth of all datagrams. That is the commit protocol's hedge against
a failover, and has to be limited there. A busy machine makes more of them than a quiet one.

## Two designs

All nodes switched between the options every 167 ms of one run. Thousands a second between sites:

| Option | With messages | Only an ack | Only a copy | Sum |
|---|---|---|---|---|
| Unchanged | 66 | 14 | 6 | 87 |
| Under heavy load and without recent loss, an ack may wait 6 ms instead of 2 | 64 | 9 | 7 | 80 |
| That, and at least 2 ms between two urgent datagrams to a peer | 51 | 9 | 6 | 67 |

The first saves 5% of all datagrams, nearly all of it the followers' acks, and repairs the loss of a last packet 4 ms later. The second saves another 10%, and adds up to 2 ms to
each of a top-class action's hops between sites. I could not measure a p99 on that machine. Even 1 ms [saved no CPU time](loop-pacing.md) earlier, and cost 0.3 ms.

## What stands in the way

- In the storm, the top class's own messages force a flush on most iterations of a leader. Fewer need fewer hops.
- Idle, half are the replicas' heartbeats every 2.5 ms and their acks, which the election timeout of 10 ms needs.
- The idle cluster has about 54,000 wake-ups a second for its 29,000 datagrams, because link emulation wakes a receiver twice: for the datagram, and for its emulated arrival.

Not built: a third socket for datagrams that need no wake-up, which the loop would read only when it runs anyway. It would suit the site heartbeats and bare acks, about
a quarter of the idle datagrams. Its datagrams would be reordered against the others, which the loss detection does not tolerate today.
