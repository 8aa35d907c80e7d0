# Hot rows: returned values, doubles and lock queues

## Problem

Three natural statements read their row, and so committed once in about 40 ms on it: `RETURNING`, a `float8` addition, and a `SELECT`
before an `UPDATE`. On three sites, increments with `RETURNING` reached 13,000/s against 150,000 to 261,000/s without it, and against
202,000 to 250,000/s in Calvin, which returns its values. `SET mw = mw - 1.5` reached 30/s on one row.

## Additions of doubles

A site applies intents in the serial order, so each sum rounds as in a serial run. That leaves overflow and guards.

| Question | Option | Verdict |
|---|---|---|
| Overflow | Bound the sums at the vote, as for integers | Not built. Every addition would pay for it |
| | An intent only for an addend below 2^970 | Chosen. That is half of the last place of the largest double, so no sum can round to infinity. Any other addend, NaN and infinity read the row, and the interpreter reports the error |
| A guard | Linear forms over doubles | Not built. `x + d >= c` is not `x >= c - d` after rounding, and the formats of shares, votes and validations would all change |
| | Ranks | Chosen. The doubles in SQL order, with NaN last, map to consecutive integers. A rounded addition is monotonic, so home finds the exact threshold by 64 bisections, and the guard is an ordinary integer one on the cell's rank |
| Bounds over undecided additions | Directed rounding in arrival order | Unsound: the serial order can differ, and rounds differently |
| | The sum of one sign, plus (count + 2) x 2 epsilon x (start + sum) | Chosen. 2,000 addends widen it by under 1e-8 of 1,000. Without another addend it is exact, so a row can reach its limit |

What it does not cover: two additions to one column in one transaction, and a comparison of two `float8` columns, still read. The latter needs the
addend inside a guard's term.

A wrong first guess: a share's bounds were a difference of ranks, which exceeds 64 bits for 1,000 and -5, and a validation would then fall
back to a read. Such a guard has one term, so the site reports only the sign.

## RETURNING

| Option | Verdict |
|---|---|
| Read the row after the commit, at its timestamp | Wrong. The transactions of a block share a timestamp, and a version has no transaction id |
| Return the value in a validation round | Not built. A validation waits for earlier undecided intents while its own stay undecided, so the waits of a hot row form one chain |
| Fetch late values from the change stream | Not built. It needs a new request and a scan of 8 MiB, and a storm evicts that within a second |
| The site sends the value when it applies the write, as its acknowledgement of the commit | Chosen. Home already repeats an outcome until it is acknowledged, through failovers of both sides, and a site already drops a block's state at its watermark. So there is no new timer, request or retention |

| Detail | Why |
|---|---|
| The outcome record waits for the values, until the deadline | Subscribers got results before. A second `committed` record would be counted twice, so late values go to a separate ring that only `get_outcome` reads |
| The answer waits for home's record of the values | One assembly, in the replicated state, serves the answer, a resent request and the stream. It costs one log write |
| The bare commit is sent only after 50 ms, or at the control point | Sending it always doubles the answers. Never sending it would turn a commit into `outcome_unknown` if home then fails |
| A column is named with its index in the result | Home needs no map from sites and rows to cells, and fills the encoded result in place of NULLs |
| Write templates have results | Otherwise `RETURNING` would also pay for the interpreter |
