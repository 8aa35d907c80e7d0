# Wide transactions

## Problem

A load shed is `UPDATE ... WHERE stage <= 2` on 20,000 rows at 12 sites, while the storm writes other columns of
the same rows. It was refused above 1,024 rows ([large statements](large-statements.md)). A higher limit alone would
not do: the scan locked its range, which any top-class write with an earlier deadline takes away, and its validation
compared versions, which any write changes.

## Options

| Option | Verdict |
|---|---|
| A range intent, which each site evaluates when it applies it | One round trip less and tiny messages. But a site has no catalog, so it could verify no `CHECK` and fire no rule, and every read, bound and apply path would change. Rejected by argument. |
| Point intents, and a validation of the used columns | Chosen. The commit protocol is unchanged. |
| A mask of the changed columns in each version | It would change the row store and the snapshot. Comparing the two values needs neither, and also accepts a write that stores the same value. |
| No lock at all, and a whole-row lock after a conflict | The first proposal. One change of a stage would then make the shed unable to commit during a storm, so locks have the mask too. |
| A vote in several steps | A reader could pass the rows that have no intent yet. Not built: the limit for each shard bounds the step instead. |

The mask travels as one more kind of read filter, so a request without it has no further byte. A site returns NULL
in the other columns. That shortens the reply, and turns a column that the compiler forgets into a wrong result in
any test, instead of a rare race.

A `SELECT` of a writer has a mask too, because a real procedure first sums what it will shed. A transaction that
cannot write has none: its statements would no longer share their reads.

## What the model and the tests guard

- A version has no transaction id. One at the commit timestamp may follow the scan in the serial order, and hide an
  earlier change by restoring the value. It therefore counts as a change: `compare_at_equal_timestamp` in `spec/columns.pml`.
- An ignored undecided update must not make the committed writes behind it uncertain: `ignored_intent_hides_commit`.
- After `ADD COLUMN`, any update pads its row, which changes the bytes of a used column but not its value.
- The benchmark's lock probe assigned a constant, so it would have passed a leaked intent. It now reads the column
  that every writer assigns.

The simulator's variant `wide_sheds` detects its two mutations at seeds 1 and 4. Seeds 1 to 900 had no safety violation. Seed 367
had a late lock of a blind write: one witness had lost power, and the other, with two restarted replicas, did not answer until it returned.

## Measurements

`firmdb-bench run storm.toml --variant wide-shed`: 20,004 of 39,996 rows, every 250 ms of the peak, with a deadline of
150 ms. The limit is 3 round trips to the farthest site, one to a witness, and half of one for the outcome: about 58 ms.

| Run | Within 150 ms | Restarts | Last change, p50 and max | Top class |
|---|---|---|---|---|
| Simulated, 4 s of the peak, where the background run takes at most 2 ms | 16 of 16 | 0 | 69, 77 ms | 100%, p99 25.0 ms |
| First version, quiet 32-vCPU machine, two runs | 78 of 80 | 0 | 94, 139 ms | 100%, p99 28.8 ms |

No run had an election or a violation. The report did not yet name the reason of those two failures.

Thread CPU time of each step in ms, for 1,667 rows a site. 36 processes on a host with a load average of 40, at
1,000 actions/s, without LTO or a profile; one run each.

| Step | First version | Now | Change |
|---|---|---|---|
| The background run, with the next row | 17.7 | 12.6 | It decoded 20,000 rows only to learn that it had to page; one buffer for the new row; tables sized once |
| Dividing the writes among the shards | 3.5 | 1.5 | No sort if they are in order |
| A vote | 0.8 | 0.35 to 0.43 | Only its first 64 rows were prefetched |
| An apply record, on each replica | 0.5 to 0.9 | 0.11 to 0.16 | 512 writes of a wide attempt in each, which adds three log writes |
| A step of the scan or the validation; the outcome; home's prepare | 0.1 to 0.2 | The same | |

The vote is still twice the aim of 0.2 ms for a step. The count of 512 applies only to wide attempts: a saturated
leader releases more small writes than that in one poll, and deferring those would lower its peak.

I expected short top-class writes to preempt the shed, because its intents delay their changes for about 40 ms. None did.

## What remains

- The goal of 99 in 100 is not met with certainty. With the shorter steps, two quiet runs had 40 and 39 of 40 on time, against 38 and 40 before. The last change came after 99 to 101 ms in the median, and 132 at most.
  The top class had 100% and there was no election. The failed shed restarted once, for a reason that was not traced, and then missed its control point. On the loaded host, 23 of 24 were on time.
  The cost for the plain storm was not measured by itself.
- On the loaded host, the run ends 43 ms after the start, of which 15 ms are the round trip. A worker thread shares
  its CPUs with the leaders, and a run that ends after about 95 ms misses the control point.
  Sites could evaluate the condition and send half as many rows, which needs a wire format for expressions.
- An `ON UPDATE` rule or an affected `CHECK` that mentions a busy column makes it a used column.
- A transaction block copies its writes for each statement on the shard's thread, so it keeps the limit of one shard.
- Each shed aborts the interactive transactions that have locked its rows: 712 of 779 in the simulated run.
