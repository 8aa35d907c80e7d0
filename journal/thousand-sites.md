# What breaks first at 1,000 sites

`firmdb-sim --scale SITES` puts the sites on a square grid with 3 replicas and 4 neighbors each. Every
site commits 10 transactions a second with a neighbor. Messages include replication.

| Sites | Messages/s per node (max) | Sessions (max) | KiB per node | DDL to all nodes | Busiest node after one query of all sites |
|---|---|---|---|---|---|
| 12 | 703 (1,592) | 25.0 (33) | 144 | 44 ms | 1,586 messages/s, 36 sessions |
| 24 | 727 (1,740) | 29.0 (42) | 126 | 61 ms | 2,245 messages/s, 72 sessions |
| 48 | 741 (1,746) | 31.2 (42) | 117 | 101 ms | 3,473 messages/s, 144 sessions |
| 96 | 748 (1,748) | 32.3 (42) | 118 | 127 ms | 5,956 messages/s, 288 sessions |
| 1,000 | 753 (1,755) | 33.1 (42) | 260 | 467 ms | 52,988 messages/s, 3,000 sessions |

Traffic between neighbors is flat. In the order in which they hurt:

1. **One query without a site condition.** It makes every site a contact for 60 s, each with a heartbeat
   every 20 ms and three sessions. At 1,000 sites the home leader sends 53,000 messages a second. They
   go to different peers, so they cannot be batched; at the measured 4.5 µs for a loopback datagram,
   sending them alone is an estimated quarter of the thread that also runs protection. Contacts that only
   served a snapshot read need no heartbeats.
2. **DDL.** The client confirms the new version at every site, with 3,000 sessions. Gossip takes time in
   proportion to the grid's diameter.
3. **Memory.** Each node holds the whole topology and a routing entry for each site: about 160 bytes a
   site, which is negligible beside the rows.

The simulated transport has no buffers or TLS state, so the memory column is the engine's alone, plus
the simulated disk. The smaller clusters' figures include fixed costs of the process.
