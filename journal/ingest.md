# Ingest: order, backlog and cost

Figures are from a 32-vCPU virtual machine that was running other jobs.

## Order

Requests are unordered. If the request with an event's sample was lost, the sensor's next sample arrived
first, the event counted as late, and nothing fired. A lost normal sample likewise merged two episodes.

| Option | Verdict |
|---|---|
| One ordered stream for each client | A loss delays every sensor. |
| The client holds a sample until the previous one is acknowledged | Without any loss, an event that follows a periodic sample waits for a log write, which is slowest in a storm. |
| A request names the requests that it depends on | The leader needs state for each connection, and unrelated rows of a request wait together. |
| A row names the sample time of its unacknowledged predecessor | Chosen. |

The first three were rejected by argument, not measured. The leader already has the sensor's latest time,
so the check is one comparison, and it is replicated, so a failover needs nothing more. The leader returns
an early row instead of keeping it, because only the client knows whether the predecessor was rejected.
The client then holds all of that sensor's samples until none is in flight. Resending only the returned one
would never catch up with a sensor that reports faster than a round trip.

The client's first table of sensors had string keys and an allocation for each row. In one profile each of a
200,000 readings/s feed, publishing cost 1.7 us a row with it, and 0.43 us with 64-bit hashes, prefetching
and one buffer for each call.

## Backlog

A poll decodes 40 KiB of requests and stores 12 KiB of rows. The difference collects in a queue in which a
newer sample overwrites its sensor's entry, unless the entry starts a run of samples that match the same
rules. It keeps the entry's position, so a check sees at least the values published before its event.
Delaying all samples that fire nothing would collapse more, but loses that.

The first version also replaced samples inside a run, on the argument that a `repeat` firing could use the
newer one. That was wrong: a rule without a condition matches every sample, so the healthy sample between
two dips was replaced, and a rule that times a dip saw one long one and tripped. Now an entry is replaceable
only if it matches no rule, or continues `once` episodes. An entry that ends an episode matches no rule
and is replaced only by another that does not, which ends the same episodes.

`IngestOrderTest` publishes 20 samples of 100 sensors at once, and more than half are never logged. On
`demo-small` with a 400 ms `feed_stall` at two sites:

| Sensors, rate, replay | Before | After |
|---|---|---|
| 13,333, 5 Hz, 10 x | 2 of 2 runs pass | 2 of 2 pass, with the same top-class share |
| 4,000, 50 Hz, 50 x | 0 to 26 violations in 4 runs | 18 to 52 in 3 runs |

So no end-to-end gain was measured. In the second row, every run is void, because the generator lags 13 to
52 ms; the violations that were inspected are late answers for replayed events.

## Cost

Leader time in `PublishService` for a reading that fires nothing, from `perf` samples. 3,400 sensors publish
in requests of 200 rows to an otherwise idle leader, so caches are cold. No link-time optimization; three
runs each.

| Version | 1 rule, ns | 100,000 rules, ns |
|---|---|---|
| Decode to `Row`, validate, encode again | 1,280 to 1,410 | Not possible |
| Validate in place and log the received bytes; thresholds in the rule index, prefetched | 450 to 810 | 1,240 to 2,480 |
| Each row caches the range in which none of its rules matches | 380 to 430 | 400 to 510 |

Prefetching the rule index was expected to hide its misses and did not, because they depend on each other.
The cached range costs 32 bytes for every row. A condition that is not a threshold still uses the index.

## Overload

One queue, first in and first out and bounded by bytes, served all tables. With 100 expression rules on one table, 150,000
readings/s there left 0 of 500 critical trips of another table on time: their samples expired in the queue.

Requests now wait undecoded, by the rank of their table, and each table has its own backlog.

| Question | Options | Choice |
|---|---|---|
| Rank of a table that only checks read | Learn it from reads or forced waits; derive it from the rules' cascades | Derived. A learned rank comes one check late, and the first check is the trip. The tables that only clients read are covered by an eighth of the time that ignores ranks |
| Where a flood waits | Keep the shared backlog short, and let it wait undecoded; a backlog for each table | One for each table. The backlog's delay is what makes a site skip firings, and only there can a critical sample overtake its own table's storm |
| A request that has waited too long | Drop it, as before; refuse it | Refuse. A dropped request is sent again after 50 ms with the same old samples, which multiplies the flood |
| Which firings yield to a delayed table | All, as before; those up to its rank | Up to its rank. Otherwise a flood without rules makes the site skip the top class |

These were compared by argument. The simulator charged a leader for its samples when it applied them, so a flood met no
back-pressure there, and the first test of it measured long applies and handovers. It now charges them on arrival.

On 9 processes, with the machine's load average at about 70 on 32 cores, 200 trips/s with a deadline of 200 ms, one run each:

| Readings/s offered to the other table | Accepted | Trips on time | Their p99 |
|---|---|---|---|
| 150,000, before, at a load average of 120 | 11,000 | 0 of 500 | |
| 60,000 | 60,000 | All | 32 ms |
| 150,000 | 100,000 | All | 159 ms |
| 1,000,000 | 118,000 | All | 80 ms |

The [graph of conditions](condition-graph.md) removed the overload of the second row, so only the last two show the queue. Their p99 is still
several times that of the second. I did not find where those trips wait; the flood shares the clients' socket, which has no ranks.

## Missing data

Synchrophasors send NaN for missing data. Rejecting it left the previous value fresh, so a dead sensor kept
voting, and one NaN failed a whole `COPY`. These options were compared by argument.

| Option | Verdict |
|---|---|
| Delete the row | Loses the time that orders the sensor's samples, and a reader would abort instead of waiting. |
| Store the sample, and look for a NaN on each read | A read decodes only the columns that it uses. An expiry rule's `OLD.mw >= 1000` is true for NaN, which trips a healthy line. |
| Store the old values with an earlier sample time | Needs no change to reads, but reports a time that no sensor sent. |
| Store the sample followed by the last one that had data | Chosen. A read compares the row's first byte with the column count, and an expiry rule has real values, also after a failover. |

## Special cases as built

A few seconds after it expires, a reading is **released**: the site keeps about 50 bytes with its key and time, so that readers still fail
and name it, until it is [deleted](../docs/sql.md#retiring-sensors). Its other values become NULL, for `COPY TO` and for later rules, unless the table has
[history](../docs/signals.md#history), or an enabled rule that is `ON DELETE` or has `OLD`, a window, `pickup_delay` or `reset_when`.

**Missing data** expires the whole reading at once, until the next sample without a NaN. It fires no
`ON UPDATE` rule, ends no episode, and is exempt from `CHECK` constraints. It fires `ON DELETE` rules with
its own timestamp as `event_time` and the last sample that had data as `OLD`; if there was none, nothing
fires. Queries never see the NaN; `COPY TO` exports it. Use NULL for a value that may be absent from a valid sample.

**Order.** A site handles one client's samples of one sensor in the order in which they were published,
through packet loss and failover. A sample that arrives before its predecessor waits until that one is
acknowledged or has expired. Other sensors, even those of the same request, do not wait. Samples that
different clients publish for one sensor are ordered only by their timestamps.

**Backlog.** When readings arrive faster than the leader stores them, a newer sample replaces its sensor's
waiting one only if both match the same rules and the waiting one fires nothing: it matches no rule, or
continues episodes of `'once'` rules without `OLD`, `pickup_delay` or `reset_when`. A table with history or windows replaces none. A replaced sample counts as accepted. A firing that overload sheds is
recorded as refused. In a [storm](../docs/overload.md#storms-of-firings), those of one sample share an outcome, and the samples of critical rules overtake those of other sensors.

A transaction that finds an expired reading waits for the next sample and then runs again (**forced
wait**). It aborts with `stale_reading` at its control point, or twice `valid_for` after the time of the sample
that it found. A sensor that has never reported aborts its reader at once.

A reading also counts as expired if it would expire before its reader could commit. Children inherit that
expiry as their deadline, so a rule's check needs its readings to last 1.25 times as long as the rule's
fastest child of the last second needed at that site, up to half of `valid_for`.
A check that triggers a child with a contingency is exempt, and so is a query with `is_fresh`.

`is_fresh` never skips a reading that had over half of `valid_for` left when it was requested, so it always counts a sensor that
reports twice in each `valid_for`. If such a reading cannot last until the commit, its reader waits for the next sample as above.
If any reading expires while the transaction waits for other rows, it reads again, because a newer sample may have arrived. A
transaction block cannot, and skips the reading or fails with `stale_reading`. If a statement repeats a read of readings from an earlier
statement, its readings count as requested when that one started.
