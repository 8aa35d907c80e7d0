# Connectors for C37.118 and MQTT

Every user had to write the adapters between devices and the database. The adapters are where a scheme misoperates quietly: a
status word that nobody reads, a scale that changed, a trip that is resent after its deadline. The goal for speed was 1,000 units of
20 values at 60 frames/s on one core, adding under 1 ms at p99.

## Mapping files

A mapping is read against the cluster's tables. The TOML reader then treats a misspelled column like any misspelled key, with its line and the
nearest name. The cost is that `--check` needs a cluster. Every column must be mapped: a forgotten one would be NULL, and a rule on it would never fire.

Of 56 variants of the two example files, as people save and type them, none was misread. One rejection was needless, a table name in
upper case, which SQL folds; it is accepted now. Files of 1,000 and 10,000 streams load in 0.06 and 0.35 s.

## C37.118

**Invalid time.** The first idea was to publish missing data with the frame's timestamp. But that timestamp is what cannot be trusted: if the
site ignores or rejects it, the last good sample stays fresh. The arrival time is wrong too, because the next good frames would be older
than it, and ignored. So the marker is stamped 1 us after the last valid sample, once.

**A change of configuration** need not change a frame's size. The standard of 2005 sets a status bit after the change, and that of 2011 sets it before
and clears it at the change. The frame's version does not say which rule a device follows, so either edge discards the configuration.

| During the request | Cost |
|---|---|
| Decode with the old configuration | A wrong scale for one round trip: a false trip |
| Drop the frames | Two gaps for each change |
| Hold the frames, and decode those after the last edge (chosen) | One round trip of delay |

A spontaneous stream cannot ask, so it loses its frames until the device sends a configuration, usually within a minute.

**Framing.** A TCP frame with a bad checksum is skipped by its size. If no sync byte follows, the connection is reopened. Searching for the next frame
would checksum up to 64 KiB at every 0xAA, so one broken device could take the thread from all others. Hosts are IP addresses for the same
reason: Asio resolves names on one thread, in order.

**Timestamps.** 1/60 s is 16,666 or 16,667 us, depending on the device and its time base. A fraction within one step of a reporting
instant becomes that instant, so that frames of different devices compare equal.

tshark's dissector found one bug in the simulated unit that the round trip through our own decoder could not: current phasors were declared as volts.

Not done: CFG-3, which is optional and matters only above 64 KiB of configuration; multicast; and leap seconds. An inserted second repeats its timestamps, so the site ignores it.
No real device was available.

## MQTT

**libmosquitto's own thread failed twice.** On reconnection it resends unanswered QoS 1 messages, whatever their deadlines; so each connection has a new
handle, and at most the broker's window is handed to it. And in 2.0.11 the thread ends without any callback when a certificate does not verify. The TLS test
hung on that. The session now calls `mosquitto_loop` on its own thread, and sees every result.

**Standby.**

| Option | Takeover | Needs |
|---|---|---|
| A lease in a table | The lease's length. Commands with deadlines of 30 to 300 ms expire meanwhile. | A table, a grant and renewals |
| The broker's last will | At once after a crash; 7.5 s after a hang or a cut | Nothing |
| Both always send | None | Every command twice |
| The standby watches the topics, and sends what it has not seen (chosen) | 20 ms for each command | Permission to subscribe |

The chosen one has no election, so no state in which nobody sends, and it also covers a primary that is alive but cut off from the site. A lease would
not prevent duplicates either, since a paused holder can still write to its socket. So devices must check the sequence number in any design. The standby
matches whole messages, not the highest number, so that another site's numbers on the same topics cannot suppress a command. Its
subscription hides `no_subscriber`.

Live commands overtake reports, or a backlog of expired commands after an outage would make the first live one expire too.

## Speed

    make demo-connectors DEMO_ARGS='--pin --seconds 30 --streams 1000 --spread-ms 16'

The delay runs from the kernel's receive timestamp until the client's thread has handled the batch. `--spread-ms` spreads the streams' reporting latencies; without it, all
send at the same instant. These are single runs of 3 to 4 s on 32 virtual CPUs at a load average of 40 to 55, with about 8% of steal time.
Even 10 units had a p99 of up to 5 ms.

| 1,000 units as | CPU for each row | Share of the core | Delay p50 | p99 |
|---|---|---|---|---|
| 10 TCP streams, all at once | 2.7 to 2.8 us | 17% | 1 to 1.5 ms | Up to 10 ms |
| 50 TCP streams, spread (before the compact columns) | 6.3 to 6.7 us | 38 to 40% | 0.2 to 0.5 ms | 3 to 5 ms |
| 1,000 streams to one UDP port, spread | 6.8 us | 41% | 0.4 ms | Up to 10 ms |
| 1,000 TCP streams, spread | 10.9 to 12.3 us | 66 to 74% | 1.5 to 5 ms | 10 to 20 ms |

With 1,000 TCP streams, the samples were: `recvmsg` 28% (of which 16 points send the TCP acknowledgement, and on loopback receive it), the client's thread 24%,
decoding 18% (the checksum 4), rearming epoll 6%, and `epoll_wait` and waking the client 4% each.

Three runs of 6 s each on a quiet machine, at bc05fa4f without the optimization profile. A delay is the upper edge of its histogram bucket.

| Load | Share of the core | Delay p50 | p99 | Sample to MQTT command, p50 |
|---|---|---|---|---|
| 10 units | 4% | 0.2 to 0.3 ms | 0.4 to 0.6 ms | 3.3 to 3.6 ms |
| 1,000 streams to one UDP port, spread | 54 to 58% | 0.3 to 0.4 ms | 1 ms | 12 to 14 ms, including the spread |
| 1,000 TCP streams, spread | 78 to 79% | 10 ms | 20 ms | 21 to 26 ms |

So the goal holds for UDP, and is missed for 1,000 TCP streams. The guess that load had inflated the CPU times was wrong: they are higher on the quiet machine.

**The limit.** If all 1,000 frames arrive at the same instant, the last waits for 999 others, so 1 ms needs 1 us for each. One `recvmsg` costs more than that, and so does the path through the
client's rows of variants. The goal can only hold for arrivals that are spread over several milliseconds, or with several connectors.

| Change | Effect on CPU for each row |
|---|---|
| Batch interval 0, 150 and 300 us; 1,000 TCP streams | 15.9 us (96% of the core), 12.2 and 11.8. Chosen: 200 us. |
| Compact columns: 0.8 instead of 3 KB read for each unit | 3.3 to 2.75 us in 10 streams; 12.6 to 11.6 in 1,000 |
| Real-time priority for the connector and the simulator | None. The p99 stayed at 3 to 20 ms, so other processes on its CPU are not the main cause of the tail. |

Not tried: delayed acknowledgements, which would stall a device that uses Nagle's algorithm; a level-triggered epoll set outside Asio, worth about 6%; and reading
on the client's own thread, which the public client does not allow.
