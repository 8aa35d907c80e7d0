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

On three sites with round trips of 10 ms, rules that subtract 1.5 from one row committed 74,999 of 75,000 actions at 30,000/s, against 74,995 for an integer. That run shared its machine, and had an election timeout of 100 ms.

The running bound on a row's size only grew, so a row that always has an intent failed it once in some thousand votes. That vote took the exact path, which refuses a row with over 512 intents.
The bounds now start again before they would fail.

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

## Lock queues

300 read-then-write actions a second on one row committed none. Every release resumed all waiters, the earliest deadline took the lock, and it was always
the one about to pass. The figures are commits a second from `engine_test --gtest_filter='*OverloadedLock*'`: simulated time, round trips of 10 ms and timeouts of 200 ms.
They are the same at 300 and at 3,000 offered, unless two are given. Without the queue, the first two cases commit 1 or 2.

| Case | Commits/s | Needs |
|---|---|---|
| Three other sites | 25, which is one in four round trips | The waiter with the least time that can still commit is next. Home sends that time with the read |
| Those and the row's own site | 97 / 183 | Up to eight local grants for each remote one. A local holder needs no round trip, but in deadline order it gets only its share of the grants |
| Timeouts from 50 to 300 ms | 26 | A row with a queue is not taken for a slightly earlier deadline. With only "twice as much time left", it was 6 / 0: a new 50 ms call preempted each holder, and could not commit itself |
| Two rows at two sites | 24 | Only a request without locks yields its rank, so waits form no cycle. After a partial grant, home repeats the other requests with their full rank |
| `SELECT`, a test, then `UPDATE` | 25 | The locked row replaces the earlier read of it. Before, it was 10: the holder validated a row that it had read before its wait, and failed |

On the same real cluster, with a third of the rules at the row's site, `FOR UPDATE` committed 115/s of 300 and 76/s of 3,000.

| Not chosen | Why |
|---|---|
| Reject a waiter that is late | It needs the estimate to be exact. As the last choice, a late waiter still gets a free row |
| Reject a waiter after half of its time | A burst that fits its deadline would lose half of its commits |
| Last in, first out | It starves the early part of a burst that fits |
| Reorder only the wake-ups | Each release still runs every waiter: 3,000/s with a timeout of 2 s would be 6,000 tasks for each commit |

## The cost of a client's call

`firmdb-bench increments` saturates the three leaders' threads first; a follower takes a quarter as much. Their profile is flat: LZ4 has 4.5%, and no function of the engine over 3%.
The first version of `RETURNING` reached 198,000/s against 283,000/s on an idle machine.

| Cost | Share of a leader, with half of the calls returning | Change |
|---|---|---|
| The interpreter, because the NULL arguments of `OUT` parameters excluded the template | 11% | A template accepts NULL for an output parameter that it does not use |
| Decoding the logged outcome and encoding it again as the answer | 4% | The answer copies the bytes |
| Freeing a transaction's run a round trip after its last use | 2% | It is freed at the prepare |
| Growing the tables of ids from empty every 16 ms | 2% | A bucket starts at the size of the previous one |
| Decoding the write set again to list its tables | 1% | It is read in place |

With these, a call with `RETURNING` takes 20% more CPU time of all nodes than one without, and 14% more of the leaders. Before, it was 45% of all nodes. These were measured
on a machine with twice as many busy threads as cores.

What stands in the way of 500,000/s: each leader does a third of the homes' work and all of its site's votes and writes, and would have 2 us for each transaction. Receiving takes a fifth of its time, applying
the log a fifth, running the calls 15% and voting 10%, so no single change halves it. Clients would have to send calls in batches that share one id, one outcome record and one answer.

Open: on the busy machine, the rate without `RETURNING` fell from 156,000/s to 84,000/s between 200,000 and 400,000 offered. An idle machine must show whether refusals cost that much.
