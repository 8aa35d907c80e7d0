# Shedding a table's events before they cost anything

## Problem

On a quiet machine, `firmdb-bench overload` kept this share of its peak goodput at 2 and 10 times the peak: `firings` 54 and 18%, with 4,194 late outcomes;
`readings` 73 and 51%; `sensors` 70 and 68%; `expiries` 102 and 21%, with 1.8 s of recovery.

Unless stated, the figures below are single runs on a host with a load average of 40 to 80 on 32 CPUs. Its peaks vary by a factor of two, so I fixed the offered rate
with `--peak`, and trust counters and simulated time more than rates.

## Firings

The leader at 400,000 matching readings a second, from `perf`:

| Decoding, storing and skipping | Applying the log | The socket | Running transactions |
|---|---|---|---|
| 48% | 13% | 11% | 3% |

Started work had 3% of the thread, because each reading was accepted first and shed afterwards.

| Option | Verdict |
|---|---|
| Cheaper skips | At 10 times the peak, the readings alone exceed the thread. By argument |
| Fewer readings in a poll that leaves tasks ready | A flood of minor calls would make a table without rules stale. By argument |
| Hold a table for 8 times the cost of its skips | Skips never cease, and a backlog's worth of them starves the firings afterwards. By argument |
| The admission level as the signal | It lags by 50 ms, in which a storm makes 450 ms of firings. By argument |
| **Publishes stay undecoded while the waiters at or above the table's rank, plus its matching backlog, exceed half of the credits** | A count has no lag. Refusals then extend the limit to the client |

`credits.md` had rejected refusing readings, because a minor rule would make its table stale. Three things bound that. The rank includes every rule that reads the table. A table keeps 20,000
matching readings a second, so the storm tests, which demand every reading, pass unchanged. And a forced wait exempts its table for a minute, which covers clients' checks from their second one on.

Simulated, with 4 us a unit of work, for each second:

| Offered | Table | Accepted | Committed | Skipped |
|---|---|---|---|---|
| 40,000 | | 40,000 | 39,900 | 0 |
| 400,000 | Throttled | 51,700 | 52,300 | 0 |
| 80,000 | Throttled | 51,900 | 52,200 | 0 |
| 80,000 | Exempt | 80,000 | 14,200 | 69,400 |
| 80,000, top class | Not throttled | 80,000 | 0 | 50,300 |
| 80,000, top class | Throttled | 51,600 | 51,300 | 0 |

The fourth row is the price of an exemption: fresh readings, and a quarter of the firings.

**Wrong guess:** the top class should keep all of its readings. Its backlog then settled at a delay at which every firing was overdue.

On processes, two alternating pairs at 300,000 offered committed 9,900 and 10,200 a second before, with 7,508 and 0 late outcomes, and 33,600 and 28,200 after, with none.
At 70,000 offered, two runs before had 12,000 and 21,000, and one after had 51,000.

### A rare rule of the storm's criticality

An independent test found that the rank protects only a *more* critical rule. Skipping spares a rule that fires rarely, but the throttle cannot tell its readings from the storm's, because it has not decoded them.
Trips of criticality 12 that committed, of 50, in a feed of 40,000 matching readings a second (`stress_throttle_delays_rare_trip`; two runs each, at a load average of up to 240):

| Storm | Throttled | Table exempted by a forced wait |
|---|---|---|
| Criticality 1 | 50, 50 | Not run |
| Criticality 12 | 22, 21 | 50, 17 |
| Criticality 1, and 12 on another table | 26, 41 | 44, 50 |

It is a known issue. Untried: count a reading for the throttle only if it matches every rule of its table's rank. A table with several rules would then lose the throttle's goodput.

**Rejected by argument:** one quiet rule at the storm's criticality, which is the default case, would turn the throttle off. That is the "Exempt" and "Not throttled" rows above: a quarter of the firings, and none
for the top class. An exempt table also committed only 17 of 50 trips in one run. A fix must decode a throttled table's publishes and refuse only the rows that match frequent rules alone.
That changes the replies and the order of a sensor's samples, which is too much for a frozen engine.

## Readings

I had suspected the 7.5 ms limit of the backlog, as `credits.md` did. The counters showed another cause: the leader returned most rows as early. A sample names its unacknowledged
predecessor, and under overload that one had been refused. Each step includes those above it:

| Early rows for each accepted one, at 800,000 and 2,400,000 offered | | |
|---|---|---|
| Before | 2.5 | 5.4 |
| A sample skips failed predecessors when it is sent | 1.8 | 3.1 |
| A reply reports a wait of 12 ms, so the client backs off before the leader refuses | 0.30 | 1.7 |
| Held samples are resent in the order of their publications. The last early one had gone first, and was early again | 0.17 | 0.43 |

Accepted readings a second went from 260,000 and 164,000 to 340,000 and 360,000.

The top class gets no such report, so that a burst after a failover is not slowed. In a simulated flood of a top-class table it still has 0.9 early rows for each accepted one. Reporting
to it after a refusal halved that, but accepted 184,000 rows instead of 236,000, so I dropped it.

## Expiries

A first expiry event was made or skipped at once, so a load's end left hundreds of thousands to skip. They now wait in one queue for each table, under the same throttle, and at most one for each sensor.
In the simulator, 150,000 events at 100,000 a second cause no skip and no failure, at capacities of 92,000 and 45,000.

On processes, skips fell from 273,000 to 18,000 at 100,000 offered, and from 172,000 to 8,000 at 250,000. **Recovery did not improve:** 1.8 and 2.1 s. The events drain for longer than the benchmark
watches, and some firing fails in that time. The cause may be the queue: its length is bounded by estimated credits, and once it takes over 25 ms to serve, its oldest entries
starve. Throttling also while the oldest waiter is over 12 ms old is untried.

**Wrong guess:** the same minimum rate would do. Its burst of 4,000 events alone caused 1,321 skips. A waiting expiry loses nothing, so its minimum is 2,000 a second.

Goodput at 10 times the peak stays out of reach. Each event needs a reading, and 380,000 readings a second of distinct sensors exceed what `sensors` stores with the whole thread (326,000).
Throttling those readings would pass the row, but refused readings make healthy sensors silent, so a storm of expiries would sustain itself.

## Sensors

Past the capacity, a million sensors report less often than their release delay of 1 s. The leader then releases each sensor and activates it again, which took 20% and 11% of its thread at 500,000 offered.
A sensor's first sample, which is most of the search for the peak, pays for no release. I changed nothing there.

## On a quiet machine

One run, which also had other changes to the transactions, and throttled the top class from its first waiter on:

| Row | Peak a second | Goodput at 2 and 10 times, % | Before |
|---|---|---|---|
| `firings` | 91,800 | 95, 98, none late | 54, 18 |
| `readings` | 514,000 | 52, 74 | 73, 51 |
| `sensors` | 443,000 | 61, 58 | 70, 68, of 326,000 |
| `expiries` | 57,300 | 61, 12, and 1.9 s of recovery | 102, 21, of 38,000 |
| `clients` | 218,000 | 56, 112, with 80.6% of the trips at 2 times | 99.72% of the trips |

**Wrong guess:** early rows were the whole loss of `readings`. What remains is unexplained. The recovery of `expiries` is not the loaded host's doing either.

`clients` has no rule, so the throttle cannot act there. Three alternating pairs on the loaded host had 65, 89 and 84% of its trips before these changes, and 43, 54 and 92% after, which decides nothing.
Its trips share the socket with the flood, and ranged from 84 to 100% in `credits.md`.

`overload.toml` had 99.905% of its top class and 12 late answers in that run, against 99.99 to 100% and usually none. Its hot sites come near 20,000 matching readings a second, and a shortage shrinks the throttle's
threshold with the credits. So the top class is now throttled only after 50 ms of its own backlog. I did not measure whether that was the cause.

## Finding an outcome

Each block of the outcome ring now has the range of its clients' deadlines, and the evicted statuses have their maximum. A tombstone with a sequence number would not help a miss, which is what a
refused client asks for. Thread CPU time, with 64 MiB of outcomes and recent ids:

| | Miss | Hit |
|---|---|---|
| Before | 395 us | 8.5 us |
| After | 2.7 us | 1.5 us |

The id of a firing has no deadline, and is still found by a scan of the tags.

## The second class of overload.toml

It is not lost to shedding. I profiled `firmdb-simbench --imitate-servers` on 1.5 s of that storm, which runs the engine without system calls. The leaders' code took about 45% of the samples. Starting clients' transactions,
the wait queue and all refusals took at most 4.4%, so a tenth of that; the readings and log records of refused firings are not in this figure. With a simulated CPU for each node, the top class had 100% and the second 63%, and 0.4% of the second was aborted after its start.

What stands in the way is the 12 shared CPUs: a shortage removes 90% of the lower classes' credits, and each milder factor cost the top class (`credits.md`). The run on processes said nothing on
this host: its top class had 3%.

## Shards on a narrow link

Not fixed. `network_shards_overfill_narrow_link` passed twice, with 2 and 0 of 100 trips missed, but its medians were 59 and 51 ms against the expected 30.
