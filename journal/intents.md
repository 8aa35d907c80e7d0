# Intents, locks or arrival-time timestamps

## Problem

A storm sends many actions to the same few rows. Under two-phase locking a row is locked from the read
until the decision arrives, which is several wide-area round trips, so it serves some tens of actions a
second. At Zipf 0.99 over 3,333 keys, the hottest row takes 11% of its site's writes: some hundreds
in a burst of 200 ms.

## Design

- An update that needs no read is an intent, and any number of intents share a row.
- A site promises exactly its share of a guard. Promising more would block later intents sooner, so
  this leaves the most slack.
- A guard without a promise is decided in the validation round, at the commit timestamp. The
  transaction does not abort and re-read. This cannot deadlock, because a validation waits only for
  earlier timestamps.
- Locks are advisory. Validation gives safety, so locks need no log write and no failover.

Rejected on paper, without a measurement: promising half of the surplus, two-sided promises, and
logged shared locks.

## Method

```sh
experiments/policies/run.py /var/tmp/policies --comparisons concurrency
```

`simulate_storm` runs the benchmark's trace and SQL on the simulator, so all times are simulated and
do not depend on the machine. The figures are from commit 7489c10, seeds 1 to 3. Run the command at commit 6e5a53c,
because its patches do not apply to the present sources. The present program has the load generator of `firmdb-simbench`.

| Part | Setting |
|---|---|
| Cluster | 12 sites x 3 replicas, round trips of 4.6 to 15 ms, clock offsets within 0.5 ms, sync delay 0.5 ms |
| Network | Exponential jitter with a mean of 0.2 ms, capped at 0.8 ms (the benchmark caps it at 2 ms); 0.01% of messages lost |
| Load | 200,000 readings/s, 30,000 read-only checks/s, and about 10,000 actions in 200 ms, each on 3 or 4 sites. No background transactions |
| CPU | 1 us for each unit of work, however many intents a row holds. This favors intents on hot rows |
| Tight guards | `limit = 400`, `initial_balance = 40`. One burst hardly reaches these at Zipf 0.6, so "tighter" uses 20 and 10 |

A class's column is its on-time commits over its offered direct actions, without those whose check
rolls back by design. "Guard failures" are on-time aborts by a guard. Latency runs from the sensor
timestamp to the outcome at the client, **over on-time commits only**, which flatters a variant that
misses many. Cells are means, with the range over the seeds in parentheses. The histories of these
runs are not checked for safety.

| Variant | Mechanism |
|---|---|
| Intents | The default. The commit timestamp is the largest proposal |
| 2PL-HP | `use_intents = false`: a locking read, then a write. The higher rank preempts |
| Arrival + margin | Intents with `arrival_timestamps.patch`, after Natto and Tiga. Home fixes the timestamp at the predicted arrival at the farthest participant plus the margin. A participant holds the prepare until its clock reaches that, and votes no if it is late |

## Results

| Scenario | Variant | Emergency % | Severe % | Major % | Minor % | All % | Guard failures % | p50 ms | p99 ms | Emergency p99 ms | Restarts |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Zipf 0.6 | Intents | 100 | 100 | 100 | 100 | 100 | 0.00 | 25.1 | 30.9 (30.8-30.9) | 30.6 | 0 |
|  | 2PL-HP | 99.18 (98.78-99.45) | 88.37 | 70.69 | 51.29 | 69.09 (68.09-69.65) | 0.00 | 49.5 | 254.9 (253.6-257.0) | 142.5 | 5,087 |
|  | Arrival + 1 ms | 100 | 100 | 100 | 100 | 100 | 0.00 | 25.9 | 33.1 (32.4-34.3) | 32.2 | 185 |
|  | Arrival + 2 ms | 100 | 100 | 100 | 100 | 100 | 0.00 | 26.9 | 32.8 (32.8-32.8) | 32.6 | 4 |
| Zipf 0.99 | Intents | 100 | 100 | 100 | 100 | 100 | 0.00 | 25.1 | 30.8 (30.8-30.9) | 30.5 | 0 |
|  | 2PL-HP | 46.72 (43.38-49.89) | 18.45 | 9.41 | 5.91 | 13.45 (12.96-14.06) | 0.00 | 57.8 | 271.9 (269.6-274.8) | 255.3 | 3,873 |
|  | Arrival + 1 ms | 100 | 100 | 100 | 100 | 100 | 0.00 | 25.9 | 32.8 (32.2-33.9) | 32.4 | 185 |
|  | Arrival + 2 ms | 100 | 100 | 100 | 100 | 100 | 0.00 | 26.9 | 32.7 (32.7-32.8) | 32.6 | 3 |
| Tight guards | Intents | 100 | 100 | 99.99 | 99.98 | 99.99 (99.98-100) | 0.00 | 25.1 | 30.9 (30.9-31.1) | 30.6 | 22 |
|  | 2PL-HP | 99.32 (98.98-99.56) | 88.29 | 70.59 | 51.24 | 69.03 (68.00-69.77) | 0.00 | 49.5 | 254.1 (253.2-255.4) | 140.8 | 5,109 |
|  | Arrival + 1 ms | 100 | 100 | 100 | 99.99 | 100 (99.99-100) | 0.00 | 25.9 | 33.1 (32.8-33.8) | 33.9 | 175 |
|  | Arrival + 2 ms | 100 | 100 | 100 | 99.99 | 100 (99.99-100) | 0.00 | 26.9 | 32.9 (32.8-33.0) | 32.8 | 5 |
| Tighter guards | Intents | 89.08 (87.99-90.73) | 88.86 | 88.52 | 88.11 | 88.46 (88.41-88.50) | 11.44 | 25.2 | 38.2 (37.7-38.8) | 36.9 | 341 |
|  | 2PL-HP | 94.99 (94.15-95.52) | 85.40 | 68.43 | 49.88 | 66.84 (65.92-67.67) | 4.43 | 48.8 | 253.6 (251.2-256.3) | 133.3 | 5,096 |
|  | Arrival + 1 ms | 89.01 (87.70-90.94) | 88.84 | 88.51 | 88.21 | 88.48 (88.42-88.52) | 11.52 | 26.1 | 39.5 (38.8-40.2) | 38.2 | 240 |
|  | Arrival + 2 ms | 88.95 (87.70-90.73) | 88.74 | 88.50 | 88.29 | 88.49 (88.45-88.51) | 11.51 | 27.0 | 38.8 (38.0-39.6) | 37.2 | 41 |
| Tight guards, Zipf 0.99 | Intents | 94.30 (93.65-95.21) | 92.90 | 92.35 | 91.67 | 92.37 (92.10-92.86) | 7.38 | 25.4 | 97.6 (86.8-103.9) | 52.7 | 1,715 |
|  | 2PL-HP | 46.55 (43.38-49.89) | 18.39 | 9.41 | 5.94 | 13.44 (12.96-14.09) | 0.00 | 58.0 | 272.4 (270.7-274.6) | 256.9 | 3,886 |
|  | Arrival + 1 ms | 93.88 (93.36-94.91) | 92.56 | 92.32 | 91.91 | 92.36 (92.04-92.89) | 7.56 | 26.2 | 79.9 (69.4-89.9) | 47.5 | 1,049 |
|  | Arrival + 2 ms | 93.86 (92.97-95.11) | 92.61 | 92.21 | 92.04 | 92.38 (92.08-92.83) | 7.59 | 27.1 | 65.2 (64.7-65.8) | 49.9 | 581 |

- **2PL-HP loses 31% of the burst at Zipf 0.6 and 87% at Zipf 0.99.** Skew alone costs intents
  nothing: no restart, and the same latency.
- **Arrival timestamps cost about their margin when guards have slack:** 0.9 or 1.8 ms at p50, and
  2 ms at p99. A margin of 1 ms is too small for this jitter and skew, and restarts about 185
  transactions.
- **Arrival timestamps win when hot rows are at their bounds.** With tight guards at Zipf 0.99, a
  margin of 2 ms cuts restarts from 1,715 to 581 and p99 from 98 to 65 ms. The share with neither a
  commit nor a guard failure on time falls from 0.25% to 0.03%. The likely cause is that all sites see
  conflicting prepares in one order. The commit share is the same, and the emergency p99 ranges overlap.
- **2PL-HP commits more emergency actions under the tighter guards:** 95.0% against 89.1%. Intents
  give a scarce balance to whoever comes first, so guards fail equally in all classes. Under 2PL-HP
  half of the minor actions never commit, and so do not consume it.

## Choice

Intents with the largest proposal stay the default. They are the fastest at p50 in every scenario, commit
as much as arrival timestamps within 0.02 points, and have no margin that must track clock error and jitter.

The patch understates the published designs. It keeps promises and the validation round, although a
fixed order could decide more guards at the vote, and it does not reorder held prepares by priority.
Holding only the prepares whose rows are near a bound might gain the tail without the margin's cost;
that was not tried.

## Conflicts as built

#### Intents

An update that needs no read ([which ones](../docs/sql.md)) travels to its site as an **intent**: set, add,
least or greatest. Many transactions can hold intents on one row. The site applies them in
the serial order, each as soon as no undecided intent could precede it. If one delays a committed write, the site asks its
home to abort it, after which it restarts:

| The undecided intent is | It is preempted |
|---|---|
| Less critical | Two round trips to its home + 20 ms after its vote, or one round trip + 20 ms before the write's deadline if that is earlier |
| Equally critical, and its deadline is over 20 ms later | At the later of those two times |
| Any other | Never |

A `CHECK` constraint or an `IF ... THEN RAISE` on such values is a **guard**: a linear inequality,
possibly over rows at several sites. Home gives each site an equal **share** of the guard's constant.

| At the site, over all outcomes of the undecided intents | Result |
|---|---|
| The share holds | The site promises it, and delays any later intent that could break the promise |
| A guard on this site alone fails, and all earlier guards are on it and hold | The transaction aborts at once |
| Otherwise | The site votes yes without a promise, and the guard is decided in validation. The first one that fails gives the error |

While a vote waits for promises, [lower-ranked](../docs/transactions.md#locks) transactions get no promise on the rows that it writes. While it waits
because a row could overflow or has too many intents, they wait for it. No stream of them can therefore starve it.

A row keeps running sums of its intents. While those prove every share, a vote takes constant time. Near a
bound it examines each intent, so the row then [admits fewer](../docs/transactions.md#limits).

#### Speculative guards

Home does not read a row for a linear condition of an `IF`, a `CASE` or an `ON UPDATE` rule. It predicts the branch, and sends the
condition as a guard whose failure restarts the transaction. The site returns the row's values, and home's leader keeps 57,000 of them.

| Case | Behavior |
|---|---|
| No value is known | The condition is predicted false, unless only its branch gives the transaction a write |
| The prediction is wrong | One more round trip, or two for a condition over several shards. After six, the transaction reads and locks those rows |
| A rule fires | Its arguments are guarded to equal the known values, or else read |
| A write crosses a threshold | It waits for the row's earlier promises, and lower-ranked writes wait for it |
| The predicted path fails, writes nothing or has over 256 such guards | It reads |

#### Validation

A transaction that read rows and writes, or that lacks a promise, takes one more round trip after the
votes, unless it read only at home. Home announces the commit timestamp. Each site advances its clock to it, checks that the rows
and key ranges that were read have not changed, and returns the interval of each guard share over
only the intents that may come earlier. It sends a narrower interval as those are decided, until home
can decide the guard. A changed row or sensor restarts the transaction. Each further MiB of keys that it read at one site takes another round trip.

A transaction that takes locks but writes nothing validates at the timestamp of its last read, or at a new one after 0.9 s.
A site keeps the keys that were deleted since its oldest lock was taken, up to 131,072 and 16 MiB, in an index that only validations read. Beyond that, or after its failover, it knows deletes
only as about 4,096 key intervals, each within one table. A delete then counts as a change of any key range in its interval whose rows were read over a second
earlier. For a leader that has loaded a checkpoint since the read, all of them count as changed.

#### Fast sensors

A writer whose sensors would probably report before its validation runs once more instead, under [timestamp locks](../docs/commit-protocol.md#timestamp-locks), and
commits at that run's snapshot. This takes as many round trips as a validation, or one more if it read only at home.

| Case | Behavior |
|---|---|
| It locks | The rows that it wrote, and those that it read in the same tables, in ranges of up to 256 rows or four for each write |
| The new readings select other rows | One more round trip. It then also locks each written table at the shards where that has at most 256 rows |
| Another transaction needs those rows | It waits, unless it is a more critical reader or a higher-ranked writer. A stream of those can starve the holder |
| An interactive transaction | Cannot run again, so it must fit between two samples of its sensors |

#### Locks

Locks keep validation from failing; they are not needed for correctness, and live only in the
leader's memory. A read takes one if it is `FOR UPDATE`, belongs to an interactive transaction, or
belongs to a writer that restarts after a conflict. Transactions rank by criticality, then deadline,
then id, and a parent outranks its children.

| A request meets | It |
|---|---|
| The lock of a lower-ranked transaction | Takes it at once. The holder restarts, or aborts with `conflict` if it is interactive |
| The lock of a higher-ranked transaction | Waits |
| An undecided intent or promise that it must wait for | Waits, and asks the owner's home to abort it if it ranks lower. A read of a transaction without locks, and a validation in its first 50 ms, ask only if it is less critical |

Transactions that hold no lock yet queue for a row, the most critical first. Among equals, the one with the least time that can still commit is next, up to eight of
the row's own site for each of another. Once a row has a queue, a request preempts an equally critical holder only if that has twice as much time left, and 250 ms more.
An overloaded row therefore commits at its capacity: once in four round trips for other sites. An error for a conflict, a changed reading or an awaited lock names the row or sensor.

A statement of an interactive transaction returns rows, or an error that rows cause, only from one committed state. If it has read
further rows, home first asks each other site that the transaction has read whether it still has the locks, which takes a round trip. A site
that has had a failover validates the rows instead. A changed row or a lock that was taken away aborts the transaction with `conflict`.
Only the commit validates readings.

A parent whose votes or validation take over twice the expected time + 10 ms discards its [parallel children](../docs/rules.md), because it may be
waiting for a transaction that waits for them. They start again after its commit.
