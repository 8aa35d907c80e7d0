# Opening format 2 after the block engine

## Problem

The block engine changed every record of the commit path. A cluster can stop at any moment, so its data has
undecided attempts, committed writes that wait behind them, pending firings, uncommitted log tails, and a
checkpoint at a different position on each replica.

## Options

| Option | Verdict |
|---|---|
| Require an idle cluster | A crash or a dead site leaves undecided work, and timer rules never stop. |
| Rewrite each directory offline | A replica does not know which of its entries are committed, so it must keep the tail as entries anyway. Needs its own crash safety. |
| Keep the old state machine, and convert its state at the first new entry | Duplicates 1,000 lines, and a checkpoint between two old entries would need the old writer too. |
| Translate each chunk and entry as it is applied | Chosen. The first byte tells the formats apart, and replication and storage do not change. |

## What made it hard

**Write order.** Format 2 applied a write implicitly, on every replica. Format 3 logs the order. Leaving old
writes to the next leader's `ApplyRecord` would renumber changes that subscribers have seen, and a replica with
a later checkpoint would disagree. `VoteReplay` keeps the old index by row, rebuilt from the state at the first
old entry. A partly applied vote keeps all its operations, because an `ApplyRecord` names them by index.

**No step at the end.** A replica that restarts from a new checkpoint cannot tell that the previous entry was
the last old one. So nothing may change the state at the transition: it must be valid after every old entry.

**Episodes.** Applying old records with the new rules gives another state than the old checkpoint has: a commit
without a write would no longer satisfy the episode, and a handed-over child would be settled twice. The
migration overwrites the engine's effect with the old one. One field differs in meaning: format 2 clears
`needs_retry` when a root repeats and sets it if the root fails, and the engine does neither. A repeat that is
pending at the upgrade usually misses its deadline, so its failed child would never have run again.

**Timelines.** Format 2 has the timeline in the commit record, and format 3 in the block. The slot is patched
just before its commit, so outcome records keep their bytes.

**Tombstones** of attempts are dropped. They reject late prepares, and no leader sends one for an earlier term.

`CatalogRecord` and `RefusalRecord` were last written before the version became 2, so they are not supported.

## Test

The archives keep each log from index 1 beside the old engine's own checkpoint. Replaying the log through the
migration must give that checkpoint's rows, stream bytes, votes, firings and episodes, on all nine replicas.
That compares the two engines without keeping the old one.

Python's `time.sleep` fails under libfaketime 0.9.10, so the archive's writer waits with `select`.

## Backups as built

| It fails if | Remedy |
|---|---|
| A site does not answer, or has started on [empty disks](../docs/operations.md#a-site-on-empty-disks) | Repair the site, or [skip it](../docs/operations.md#backing-up-without-a-lost-site). |
| A site knows more sites than the command's cluster file | Use the current file. |
| The sites' catalog versions differ, or arming keeps changing, during 50 attempts at least 100 ms apart | Repair the links of the site that it names, and repeat it. |
| A table is dropped before it is copied | Repeat it. |
| Five snapshots in a row become unreadable. The backup starts again with a new one if a table is replaced, or if a replica that restarted during the backup becomes a leader | Repeat it after the restarts. |
| The cluster has never had a definition, and the existing file has some | The cluster may have lost its disks. Otherwise name a new file. |

A restore verifies every checksum before it changes anything. It refuses a cluster that has ever had a
definition, or has fewer sites than the backup. The replica count and placement may differ. It creates the
tables, inserts the rows, and then creates the procedures, rules and roles, so no restored row fires a
rule. Timer rules start last. It is not atomic: connect no client until it ends, and after a failure start
with new data directories.

| Restored | How |
|---|---|
| Definitions | With their text unchanged. As in an upgrade, they compile as stored definitions. |
| Rows | At criticality 15, so they may fill the [row memory](../docs/overload.md#memory). A site that was at its limit can need a higher one. Types and `NOT NULL` are enforced. |
| A row that an `INSERT` would reject | It is restored, and a warning names it (the first 100 of each table). A `CHECK` can have another result than in an earlier release, which also accepted text with NUL or invalid UTF-8. The defaults of added columns can take a row past its size limit. |
| A hold-off | With its `ends_at`, moved by any step of the old cluster's clocks. Its `started_at` is the time of the restore. |
| A timer rule | It counts as having fired in the period of the backup. |
| An [episode](../docs/rules.md#episodes-and-repeat) of a rule on samples | With its keys, so a condition that has lasted since before the backup causes no second action. It ends unless its sensor reports within 60 s of the restore. A result that was unknown counts as a write. Backups of versions 1 and 2 have no episodes. |
| A disarmed rule | Disarmed by `admin` at the time of the restore. Backups of format version 1 have it as disabled: use `ENABLE RULE`. |

The rows go through `INSERT ... ON CONFLICT ON CONSTRAINT firmdb_restore DO NOTHING`, which skips `CHECK` constraints, the row size limit
and the validation of text parameters. It is for administrators only.
