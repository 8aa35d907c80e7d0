# Cursors that the server stores

## Problem

An actuator had to keep its own sequence number on its own disk. One that lost it, or never stored it, started at the end
of the stream and missed commands without an error. Nobody could see that an actuator had stopped.

## Options

| Option | Verdict |
|---|---|
| A row in an ordinary table | Each acknowledgement would be a transaction that adds a record to both streams, which then needs an acknowledgement. Overload could also refuse it. |
| Start the subscription at the cursor, in one request | The client does not know the position. If the first batch is lost or overtaken, it takes a later one for the start and skips records, as in [stream origins](stream-origins.md). |
| Resolve the cursor first, then subscribe by number | Chosen. It costs one log write and one round trip at the start, and gaps, failover and reordering keep their one code path. |
| Retain records until every cursor has passed them | One dead actuator would fill the site's memory. They are [held up to a limit](#retention) instead. |

The leader keeps its own copy of the cursors, validates against that, and logs the result as a plain put. Followers
need no logic, and two roles that create one name within a log entry cannot both succeed. Every reply waits for a log entry,
errors included, because a deposed leader's copy is outdated.

## Hidden records

An actuator's role reads one table, and acknowledges only what it sees. On a busy site its cursor would show a growing lag
between two commands, fall behind the retention within seconds, and report a gap after any restart although it had missed nothing.

The client could acknowledge hidden records by itself, but not while it is down, which is when it matters. So the leader
moves each cursor past them every 100 ms, at most 256 records a poll, and stops at the first visible or evicted record. A
site without cursors does nothing. This is reasoned, and its cost under load was not measured; it is the same check that a
subscription makes for each record.

## Retention

A bulk load of another table evicted an actuator's unacknowledged trip command in 10 s, because a stream was one ring of 8 MiB.
`tests/repro/client_bulk_load_evicts_command.py` showed a gap of 32,017 records in place of the one command.

| Option | Verdict |
|---|---|
| A larger ring, or stop evicting at the oldest cursor | The bulk load fills any limit, only later. |
| A ring for each table | Every write pays for a lookup and every subscription for a merge, also without a cursor. |
| A queue for each cursor, filled by its tables | 256 cursors of one table hold 256 copies. A program that names no table, or connects as an administrator, still loses its command. |
| Replicas decide what to hold from the cursors' tables and roles | They apply entries without a compiled catalog. Logged lists of table ids race with `GRANT`, and grow with tables times cursors. |
| Hold whatever leaves the ring beyond the oldest cursor, grouped by table or procedure. The leader releases the groups that no cursor follows. | Chosen. |

A site without cursors pays one call for each evicted block of 60 KiB. Followers need no catalog. The price is that records which nobody follows
are copied and held for up to 100 ms while some cursor is behind the ring. At the limit the largest group loses its oldest records, so
a cursor that follows everything, as all earlier programs of an administrator do, loses the bulk load and keeps the command. The same code serves outcomes.

Whether a hole is a gap does not depend on the cursors. Each group remembers its newest dropped record, and a reader has a gap only if a group that it
follows has dropped one at or after its position. A wrong release could therefore cause a reported gap, but no silent loss.

The first design kept one such mark for all records before the oldest cursor. A paused actuator resubscribes from its own position, which its cursor has
left behind by skipping hidden records, so it would have seen a false gap. Hence every evicted record is examined while its stream has a cursor.

The limit is logged, and is 0 until the first leader of this format. Otherwise a replica that replays old entries would hold records that one with a later checkpoint lacks.

The simulator's first cursor check passed 700 seeds without seeing one gap, because a site writes only a few kilobytes of changes during an outage. With shorter streams it
detects three mutations within 200 seeds: a checkpoint without the held records, a release before the acknowledgement, and a lost record without a gap.
