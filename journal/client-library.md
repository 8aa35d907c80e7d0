# Client library

## One core for the simulator and for applications

Promise P2 ends at the client: it must answer by deadline + 20 ms when the site does not, and it must
not accept an answer that a later leader can contradict. So the client's logic is an Actor without
I/O, which the simulator drives, and the threaded client only queues commands for it.

- **Wrong guess.** The first version accepted a commit from any term and filtered only aborts. But a
  call can commit without writing in the old term and write in the new one, and the caller would have
  seen the wrong result. Now every answer from a term before the last one addressed is ignored.
- **A smaller unknown window.** When the leader has not replied between two Hellos, the client holds
  new transactions back, so they end as refused. Only those sent in the first 50 to 100 ms of a
  site's silence can end as unknown.
- **Catalog versions.** Requiring the highest version seen anywhere would make an isolated home site
  wait for DDL that it cannot receive. Only the home site's version and the client's own DDL count.
- **Site time.** A reply bounds the clock offset to an interval one round trip wide. The fastest recent
  sample sets the estimate; a slow one moves it only as far as its interval proves necessary. A paused
  reply therefore changes nothing, and a clock step is followed after one sample.

CPU time of the core alone, over a million items with 2,000 calls outstanding and a network that
discards messages, three runs on a busy machine: 1.00, 1.09 and 1.21 us a call (including encoding
the test's answer), and 0.30, 0.30 and 0.34 us an outcome record.

## Large publications caused elections

The timing script found it by checking row counts: only 96,191 of 100,000 readings were reported as
accepted. Three publications of 100,000 rows, each sent as 196 messages at once, took a site from term
1 to term 8. The leader ingested the whole burst before it sent a heartbeat; the client then resent
the burst to the next leader, which counted the stored rows as ignored (99,201 in the worst case).

| Option | Result |
|---|---|
| Send every batch at once | 3.0 to 4.6 us a row, 7 terms in 3 publications |
| One window for all of a client's publications | Not built: an urgent reading would queue behind a bulk load |
| Four batches in flight for each call and site (chosen) | 2.9 to 3.3 us a row from Python; all row counts exact in the next eight runs of the script |

The window does not remove the problem. On a machine with a load average above 30, 6 of 18 COPY
statements of 200,000 readings still reported ignored rows; in a separate check, every such shortfall
came with a term change. Many concurrent calls also bypass the window. The bound belongs in the node's
ingest as well.
## A sample behind its predecessor's window

In `phasor_replay.toml`, 2,500 aligned samples of a site can be one call, of which 2,048 are sent at once. An event of one of the others overtook its predecessor, was
returned as early, and reached the site two log writes later: 17 ms in one trace, and so late answers. A call's window now doubles when a later sample waits for it.
Without a bound, back-to-back bulk loads would have no window.

One of the next three runs still had 43 late answers. At eight times the rate, a hot leader takes 10 to 15 ms to acknowledge a burst. A firing that is past its deadline is now
refused in its reading's entry, not one poll later. I also suspected growing vectors in the generator for its 5 to 9 ms stalls, but they are preallocated.
Three runs with both changes had no late answer.

## Each interface at 3219d51f

`bench/interfaces/time_interfaces.py build`, on one site with three replicas and one client.

Figures are the median microseconds per item in one run, on a 32-vCPU AMD EPYC virtual machine that ran nothing else.

| Operation | Items | Gateway (psycopg 3, TLS) | Python | C++ |
|---|--:|--:|--:|--:|
| Call a procedure that writes | 1 | 1,876 | 1,518 | 1,392 |
| SELECT | 1 | 934 | 688 | 850 |
| SELECT | 10,000 | 1.21 | 0.81 | 0.69 |
| Publish readings (gateway: INSERT) | 1 | 1,140 | 1,096 | 656 |
| Publish readings (gateway: COPY) | 100,000 | 3.64 | 2.10 | 1.71 |
| COPY FROM into a durable table | 20,000 | 5.88 | | |
| Scan (gateway: COPY TO) | 60,000 | 3.09 | 0.87 | 0.73 |
| Subscribe and read retained changes | 1 | | 5,906 | 5,494 |
| Subscribe and read retained changes | 50,000 | | 2.11 | 0.64 |

- Most of the gateway's scan time is psycopg's loop over rows. psql's `\copy ... to /dev/null` takes
  0.8 to 1.25 us a row on 200,000 rows.
- The gateway compiles an INSERT into a reading table on every execution, and parses COPY input from
  text. A high-rate sensor feed should use the C++ or Python client.

## Answers as built

Each transaction gets exactly one callback, by its deadline + 20 ms. If the server's answer has not
arrived 17 ms after the deadline (11 ms if no replica of the home site has replied for 75 ms), the client reports what it can prove:

| What the client had sent | Status |
|---|---|
| Nothing, because the home site had no reachable leader | `kRefused`, at the deadline |
| Statements but no commit, or a transaction with `is_read_only` | `kAborted` |
| A request that can commit | `kOutcomeUnknown` |

`TransactionResult::get_result()` returns the rows or an error. That includes a commit whose [returned values](../docs/transactions.md#returned-values) are late.

After `kOutcomeUnknown`, call `get_outcome(id)` until it gives a decision; do not retry the work
first. Set `is_read_only` on checks, so that they never end as unknown. The server enforces it. A site
keeps no record of a client's transaction that only read, was refused or denied, or lost its home leader before
its outcome was logged and was not sent again. After its deadline, or after its result if the same `Client` asks,
`get_outcome` reports `kAborted` with `Reason::kNoEffect` for it, as for any id under which nothing
was written or fired: a retry is safe. So `no_effect` does not say whether a transaction that only read had committed.

After its record is evicted, a client's transaction keeps its status, reason and timestamp, in another sixteenth of
`outcome_retention_bytes` that fired transactions do not use: about 49,000 by default. After that, and for an id that
may precede a [restore](../docs/cpp-client.md#erased-and-restored-sites), the result is `kOutcomeUnknown` with `Reason::kNotRetained`.
Until its deadline, an evicted commit also keeps its answer for a resent request, in another eighth, of which criticality 0 may fill half. If that is full, or the
leader has loaded a checkpoint since the eviction, the call ends as `kOutcomeUnknown`, and `get_outcome` has the status.

`apply_definitions`, `acknowledge_cursor`, `drop_cursor` and `transfer_leadership` fail with `Reason::kInProgress` if
their request was sent and not answered. It may have taken effect.

`timeout` runs on the local monotonic clock. The client converts it to the home site's clock, which
it samples with each [Hello](../docs/cpp-client.md#many-clients), so a wrong local wall clock has no effect on deadlines.
