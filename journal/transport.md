# Transport

A hot leader exchanges about 600,000 small messages/s with 10 peers and sends 100 MB/s of log, on
the thread that also runs transactions. Everything must be encrypted, and a loss must cost about one
round trip and delay nothing else.

All figures are from a 32-vCPU AMD EPYC virtual machine with OpenSSL 3.0, while compilers ran on it
(load average 13 to 34), so absolute times are pessimistic and vary. Compared variants ran
alternately. The programs are the targets `net_layer_benchmark` and `net_load_benchmark`.

## Protocol

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| TCP with TLS | A 200 ms minimum retransmission timeout, and one loss blocks every priority. |
| QUIC (ngtcp2) | OpenSSL 3.0 has no QUIC interface, so it needs a second TLS library. A stream for each message is per-message state; QUIC datagrams need our own reliability layer anyway, and slow start throttles the first round trips of a storm. |
| DTLS 1.2 with a reliability layer | Chosen. Records are independent, and the cryptography stays in OpenSSL. Its record layer was [replaced](record-layer.md) later. |

The layer acknowledges chunks, which are runs of messages of one priority. Acknowledging messages
would cost state for each. Acknowledging whole datagrams would make a retransmission or a redundant
copy repeat all the low-priority traffic that shared the datagram.

A timeout repeats one packet, not the window. With more processes than cores, a silent peer is
usually waiting for a CPU.

## Cost against the roofline

Sender and receiver together, on one thread, with warm caches:

| Layer | Measured | Floor |
|---|---|---|
| Message of 20 to 150 bytes, 100 in a datagram | 41 to 68 ns (glibc malloc: 61 to 103) | Two copies, an estimated 10 ns |
| The same, 18 in a datagram, 4 priorities | 68 to 120 ns (115 to 183) | |
| The same, alone | 269 to 524 ns (438 to 801) | |
| DTLS record of 100, 1,400, 16,384 bytes | 0.9 to 1.6, 2.9 to 3.3, 14 to 18 us | 0.1, 1.4, 16 us at the 2.0 GB/s of `openssl speed` |
| Loopback datagram of those sizes, no wake-up | 3.9, 4.0, 5.0 us | The same |

So each end pays 34 to 60 ns a message at the design load with mimalloc, which the server links.
Reading the monotonic clock took another 34 ns, so up to 16 messages of a datagram share one
reading, and a check of the coarse clock detects a pause between them.

At the design load the lower figures add up to about 0.25 of a core: 0.04 for messages, 0.12 for
encryption and 0.08 for 37,000 datagrams. The loop actually used 0.83 to 0.85, its load generator
included. My guess had been that encryption would dominate. In the profile it was 16%, and the kernel
was 51%, with 22% in `_raw_spin_unlock_irqrestore`. I read that as the interrupt that wakes the
receiver's idle virtual CPU, which the sender pays for each datagram.

## A send thread

Milliseconds of each second left for a saturated Actor at the design load, in three runs:

| Variant | Without the thread | With it | p99 round trip without, with |
|---|---|---|---|
| Every batch goes to the thread (glibc malloc) | 219, 244, 268 | 529, 572, 595 | 2.5 to 3.9 ms, 4.4 to 5.4 ms |
| The same, all endpoints on 2 CPUs | 226, 246, 271 | 469, 575, 592 | 5.8 to 6.5 ms, 4.2 to 6.2 ms |
| Chosen (mimalloc) | 271, 293, 340 | 412, 461, 623 | 1.7 to 2.4 ms, 1.7 to 3.7 ms |

The first variant raised the tail and caused 450 to 930 spurious retransmissions a second, probably
because the thread sometimes waited for a CPU. Heartbeats would wait with it. In the chosen variant,
the loop uses the thread only above 75% load, and sends a batch itself if the thread has not started
on the previous one. Encryption stays on the loop.

The transport and the generator still take about half of a core at that load, twice the sum above.

## Segmentation offload

With 1,400-byte datagrams, 300,000 requests/s and 50 MB/s of log, `UDP_SEGMENT` lowered the loop's
CPU time from 941, 950, 960 to 862, 874, 877 ms a second. It is on. The gain is small because only
the log makes long runs for one peer. Before offload and the send thread, the full design load
overloaded the loop at this datagram size and a fifth of the requests got no answer. With both, it
takes 777 to 858 ms a second and answers every request. Use jumbo frames within a site if possible.

## Linger

100,000 requests/s to 10 peers, three runs each:

| Linger | Datagrams/s, both directions | Median round trip |
|---|---|---|
| 0 | 75,500 to 78,200 | 0.41 to 0.58 ms |
| 300 us (chosen) | 32,000 to 37,900 | 0.64 to 0.83 ms |
| 1,000 us | 14,800 to 14,900 | 1.22 to 1.27 ms |

An action takes about three round trips, so 1,000 us would use over 2 ms of its 8 ms margin above
the network floor. A busy loop doubles the linger.

## Congestion

The first version had only flow control. On a link narrower than the offered load, it filled the
link's FIFO queue, where priority means nothing. `tests/net/congestion_test.cpp` offers 40 Mbit/s to
a 10 Mbit/s link with 5 ms of one-way delay, in simulated time:

| | p95 delay of critical messages | Low-priority goodput |
|---|---|---|
| Flow control only | 191 ms | 9.4 Mbit/s |
| With the congestion window | 18 ms | 9.5 Mbit/s |

I did not build a purely loss-based or delay-based window. The first would throttle a noisy link
and the second a longer route, in both cases with capacity to spare. The window needs both signals,
so the queue overflows once before it engages (p95 of 56 ms in the first 300 ms), and it does not
share a link fairly with TCP.

## Handshakes

A handshake's public-key operations cannot be split into 200 us steps, so handshakes run on their own
thread. One endpoint connected to 35 peers in 87 ms, and to 70 in 152 ms. The loop sends the
responder's last flight only after it has authorized and installed the session, so the initiator's
first record never finds it missing.

## Link emulation

The receiver holds each datagram until its emulated arrival, so that it survives its sender's pause
or death. The send time is the kernel's receive timestamp, and the sender's location is in the
envelope, which makes a port-to-location table unnecessary. Loss bursts are a hash of the link and
the time, so only the bandwidth queue is shared mutable state. The cost is a second wake-up for a
datagram that reaches an idle process.

## Bugs that tests found

- The timer of a chunk that had just been declared lost kept running from its first transmission,
  so each loss was retransmitted twice. A simulated test that counts retransmissions showed it.
- Starting 36 real nodes logged 11 failed handshakes, one with "bad signature". A retransmitted
  ClientHello that arrived just after its handshake had finished started it again. The ids of
  finished handshakes are now remembered for a second.

## Probes to a late peer

The probe timeout grew only when an acknowledgement echoed a packet from before the probe. A peer that waits for a CPU reads
both packets at once and echoes the probe, so it never grew when it was needed: with a limit of 20 ms instead of 4, a leader on
8 cores still repeated 3,200 chunks in a 3 s storm, against 4,200. The timeout now adds twice the lateness that the peer
reports in its acknowledgements.

| Extra margin, one run each | Chunks that a leader repeated |
|---|---|
| After needless probes | 4,200 |
| From the reported delay, decaying by 1/256 for each acknowledgement, with longer entry and loop intervals | 220 to 450 |
| From the reported delay, decaying within 200 ms (chosen) | 2,050 |

The slow decay also counted acknowledgements that had no deadline, so it would delay the repair of a loss on any quiet link.

## Cost at the block engine's rates

A profile of `capacity.toml`, at the 105,000 actions/s that the engine then committed, put 10.1 cores on the leaders' threads:
0.8 in libraries without symbols, mostly OpenSSL, 0.4 in copies, 0.7 in sending and receiving, and 0.4 in waking the send
thread, which used another 2.0. A leader sent over 10,000 datagrams a second, of 1.2 KB on average. The cost follows datagrams,
not bytes, so I removed no copy. That rate was too low to test the limits on checkpoints, applying and bytes in flight, which are unchanged.
