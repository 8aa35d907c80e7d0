# Sockets

A node had one UDP socket, with the kernel's default options. Scripts with one network namespace for each host showed three
ways in which Linux disagreed with that design.

## Dead hosts fill the send buffer

Linux holds up to `unres_qlen_bytes` (213 KB) for a neighbor that does not answer ARP, and charges them to the socket. Two dead hosts
fill Debian's default buffer, and `sendmmsg` then fails for every peer.

| Option | Verdict |
|---|---|
| Require a larger buffer | Moves the limit to about 40 dead hosts, which one switch with subscribers reaches |
| A socket for each peer | A system call for each peer instead of one for each flush, and thousands of descriptors for clients |
| Send less to a silent peer, or send to silent peers through a second socket | Needs a threshold for silence. A peer that has recovered is silent too, and would wait behind the dead ones |
| On `EAGAIN`, send through a new socket on the same address | Chosen. It needs no judgment of peers, and loses no datagram |

A closed socket's datagrams stay in the kernel's queues, which have their own bounds. The new socket takes the old one's descriptor
number with `dup3`, so the three threads that send need no lock. If the interface is the bottleneck, this acts as a larger buffer,
and the congestion window limits the queue as before.

`network_dead_hosts_fill_send_buffer.py`, 5 replicas of which 2 lose power, 30 s:

| | Failed calls | New terms | `EAGAIN` |
|---|---|---|---|
| Before | 23 of 621 | 14 | 42,886 |
| After, three runs | 0 of about 1,130 | 1, 1, 2 | 43 to 46, each followed by a new socket |

The machine had a load average of 50 to 150. In the two runs whose logs I kept, the remaining terms were handovers for lack of CPU time,
which the control on the old build had too. The script no longer counts those.

## A receive queue for nodes

Clients shared the receive buffer with the replicas, so a flood of requests could drop or delay heartbeats.

| Option | Verdict |
|---|---|
| A second port | Changes every cluster file and firewall |
| A connected socket for each node | One more `recvmmsg` for each peer and iteration, or epoll |
| Two sockets with `SO_REUSEPORT`, and a classic BPF program that reads one byte of the envelope | Chosen. It needs no privilege, and costs one more `recvmmsg` for each iteration |

`SO_REUSEPORT` alone would let a second node bind the same port and take half of its datagrams. The kernel refuses that for a socket
that already has a program, which its self-test `reuseport_bpf.c` checks, so the program is attached before `bind`. Where the option is missing,
an endpoint has one socket, as before.

Strict priority would starve the readings, which come from clients. They get one batch in each iteration, and more while no node's datagram waits.

## Fragmented probes

After an ICMP message, the default `IP_PMTUDISC_WANT` fragmented the next probe. It arrived, so the session kept a size at which every
datagram was two fragments. `UDP_SEGMENT` fails at that size, and that error turned segmentation off for all peers until a restart.
The sockets now use `IP_PMTUDISC_PROBE`. A run that the kernel refuses is sent again as single datagrams, and nothing is remembered:
a route that cannot segment pays one failed system call for each run.

`network_mtu_probe_is_fragmented.py`, about 9,650 datagrams to each client:

| | IP fragments to the client behind the tunnel | Send operations for a local client afterwards |
|---|---|---|
| Before | 18,802 | 9,650 |
| After | 0 | 417 |
