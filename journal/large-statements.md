# Large statements

## Problem

One `INSERT` of 19,000 rows caused elections. Its program already ran in the background, but the home
shard encodes the work, and the participant votes and applies, in one step each.

Three sites of three processes on a loaded 32-vCPU virtual machine, one run. "Shard CPU" is the busiest
shard thread during the statement, and includes a probe that calls a criticality 15 procedure in a loop.

| Rows | Statement | Shard CPU ms | Slowest probe ms |
|---|---|---|---|
| 2,000 | `UPDATE`, `DELETE` | 4.8, 4.8 | 7.4, 7.0 |
| 19,000 | `UPDATE`, `DELETE` | 41, 31 | 23, 37 |
| 19,000 | `INSERT`, already compiled | 148 | 50 |
| 19,000 | `SELECT sum(...)`, `SELECT *` | 4.3, 9.7 | 4.1, 7.0 |

## Options

- **Prepare and apply incrementally.** A vote and its resolution would span log entries, and every reader
  would have to handle a half-applied commit. That changes the commit protocol's model. Not built.
- **A limit.** Chosen, and [later raised](wide-transactions.md): 1,024 written rows, about 2 ms in several steps, and 4,096 key reads. `COPY` and
  restore already use batches of that size. The cost is that a large `UPDATE` or `DELETE` must be split by
  key ranges, and that `COPY` in a transaction block has the same limit.

At the limit, the slowest probe took 5.6 ms beside an `INSERT` and 4.3 ms beside an `UPDATE` or `DELETE`,
against a median of 2.3 ms (two runs each).

An `INSERT` is checked before it reads its keys, but after its compilation, which takes 0.3 to 0.7 s for
19,000 rows.

## Large reads

A range read of 20,000 rows was one task, and so were its validation, the decoding of a remote reply and the
encoding of the result.

| Option | Verdict |
|---|---|
| The home requests pages | 40 round trips between sites. Rejected by argument. |
| The participant sends each step | Needs reassembly, and the home still decodes every row. Rejected by argument. |
| Steps at one timestamp, and one reply of encoded rows | Chosen. A step without blockers is final, because no later intent precedes the reader. A background thread decodes the rows, runs the program and encodes the answer. |

`experiments/large_reads/measure_calls.py` repeats a query of 19,000 rows of 80 bytes beside critical calls.
Three sites on tmpfs, on a quiet 32-vCPU virtual machine, one run of 1.5 s each; before and after, in ms:

| Query | Its median time | Critical p99 | Most CPU time of a loop iteration |
|---|---|---|---|
| One row | 1.5, 1.4 | 3.5, 3.5 | |
| `SELECT sum(...)` | 6.0, 9.0 | 9.1, 5.6 | 8.0, 1.3 |
| `SELECT *` | 31, 28 | 13.5, 4.6 | 9.5, 1.4 |
| `SELECT *` from another site | 33, 28 | 7.6, 3.7 | 11.2, 1.1 |
| A sum that is stored, and so validated | 14, 16 | 9.8, 4.5 | 6.8, 1.3 |

An iteration has several steps. With a step of 2 keys instead of 1,024, 1,500 simulator seeds passed. In
`LargeReadTest`, a critical call took up to 217 ms before, and about 12 ms after. I had guessed 12 ms for that
test's limit, and then derived 20 ms from the poll budget.

These still hold the thread for about a millisecond or more: a long program with more than four rounds of
dependent reads, 65,536 steps or 4,096 single keys of an inline run, 200 rows of a system table, and 1,024
written rows.

## Compilation order

Statements compiled in arrival order on the one background thread, so a critical statement could wait
0.7 s behind that `INSERT`, or behind a catalog. They now wait in a queue ordered by criticality and
deadline. A compilation cannot be preempted, so each running one has its own thread, and two of the four
slots are only for more critical statements.

The first version aborted a statement that was not compiled by its deadline. Simulator seed 1186 then found
a logged abort for a transaction whose client had seen it commit. A read-only commit leaves no record, so a
second copy of the request runs again, and without its program nothing shows that it is read-only. It is
now refused, which is not logged.

## Background work as built

A run that exceeds 65,536 steps, or whose key ranges have more than about 1,000 rows or 64 KiB, is repeated
on a background thread, the most critical first. Only a more critical run starts beside a running one.
Beyond 64 + 8 x criticality waiting runs, it is refused with `overload`. From there on,
the home site's rows are fetched in rounds, like another site's. After four such rounds, the run reads single rows and
small ranges itself, for which it pauses the leader's thread 0.25 ms at a time.

Runs, compilations and the encoding of large results share eight threads, the most critical first. Work that is more
critical than all that is running gets another thread.

A site reads and validates large ranges, and takes many locks, in steps of at most that size, between which more critical work runs. Beyond
64 + 8 x criticality such reads in progress, it refuses one with `overload`.

A [paged scan](../docs/sql.md#large-tables) takes one background run for each round of pages. A site sends a page at the
reader's criticality, and then keeps the snapshot until the deadline, for at most 10 s. The home frees each page's
rows after use, and keeps its key range for validation.

New SQL text is compiled in the background, by criticality and then deadline: two statements at a time,
and up to two more that are more critical. It is refused with `overload` at once if those ahead of it, at most 512, would take over half of its time.
