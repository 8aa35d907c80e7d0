# Telling one stream's cursor from another's

## Problem

Every stream was numbered from 0, and a site refused only a cursor beyond its end. After a restore into
a new cluster, an actuator's old cursor was accepted as soon as the stream had grown past it: 1,583 of 3,310
commands arrived, with no error. A cursor of another site, or of the site's other stream, did the same.

## Options

| Option | Verdict |
|---|---|
| A stream id that the subscriber stores beside its cursor | If optional, every existing actuator keeps the fault. If required, every one breaks. |
| The backup carries each stream's end, and the restore continues from it | The old cluster runs on after the backup, so its later cursors collide again. Old backups have no ends. |
| Number from the time of the cluster's creation | Sites that start together have overlapping ranges, and so can a standby that was restored early. |
| Number from a random origin | Chosen. `sequence + 1` stays the whole cursor, so an unchanged program gets the error. |

The cost is a varint of 9 bytes, twice in each batch, and numbers that no longer fit a double.

The first leader logs the origins. A stream that already has records keeps its numbers, so cursors survive
an upgrade. An empty stream can take an origin at any time, because its only cursor is 0, which means the
first record. The generator is seeded by the site and the election's time in microseconds, which keeps the
simulator deterministic.

## A wrong guess

The client seemed able to take the origin from its first batch's start. If that batch is lost or overtaken, it
would skip records silently, so every batch carries the origin.

## Not covered

A disk snapshot has the same origins, and looks like the original. A [copy of the files](bugs/client_stored_sequence_after_copies.md)
gets new ones.
