# Speculative guards

## Problem

An `ON UPDATE` rule made every write of its table read the row, and so did an `IF` or `CASE` on a
selected value. A row that a remote home reads and then writes commits about 36 times a second, and
the storm's busiest row needs 235. With a rule that never fires, the storm's peak had 91, 63, 30 and
5% of its four classes on time.

## Options

| Option | Verdict |
|---|---|
| The site evaluates the rule when it applies the write | Rejected on paper. It cannot fail after the commit, followers apply without the catalog, and the child would be missing from the parent's commit record |
| A guard with a disjunction, "below or above the threshold" | Rejected on paper. It needs no prediction for a crossing rule, but a promise would have to log its side, and it does nothing for `IF` and `CASE` |
| Home predicts the branch and guards it | Chosen. Sites evaluate the same linear guards as before |

The protocol is unchanged, and so is `spec/intents`: a commit needs all guards to hold, and a
misprediction is an abort, which the model already allows at any moment.

## Design

- A condition is guarded as "true" or as "not true". Of a disjunction, one side is guarded: one that
  needs no guard, or else the first that no known value contradicts. Cells that cancel need no guard,
  so `NEW.used < OLD.used` is a test of the amount. `x AND NOT x` needs none either, which keeps a
  transition rule free for updates of other columns.
- Each operator on a speculative value adds two guards that it does not overflow, in program order.
  Values that are used only to raise still have none, so the plain storm's messages are the same bytes.
- A leader remembers the cell values that rejections and reads return. It does not track its own
  writes: a stale value on the right side of the threshold predicts as well as a fresh one.
- A run that fails or writes nothing under speculative guards is repeated with reads. Those reads update
  the predictions. Without that, a row whose first prediction leads to `RETURN` would be read for ever.
- A write template has only the first predictions. It applies unless a known value contradicts one of
  its guards. Compiling the other sides would take 2^n paths for n rows.

Not built: one prediction for each column or branch, for rows that have no value yet. Rejections
come from the minority of rows, so it would follow the outliers. A wrong first prediction costs one
round trip, which is less than the two of a read and its validation.

## Measurements

`firmdb-simbench --imitate-servers --work-cost-us 4`, so times are simulated. The workload is the
storm's peak alone: 12 sites, 50,000 actions/s for 2.5 s, 128,000 actions, one seed. Every history was
checked, with each firing and branch. About 450 rows cross their threshold, among them all the busiest.

| Variant | On time, by class | Top p99, ms | Mispredictions | Restarts |
|---|---|---|---|---|
| None | 100% | 25.7 | 0 | 45 |
| `update-rule` | 100% | 25.7 | 0 | 45 |
| `threshold-rule`, first design | 100, 99.97, 99.95, 99.91% | 30.4 | 1,710 | 2,548 |
| `select-case`, first design | 100, 100, 100, 99.99% | 29.8 | 1,914 | 2,043 |

The first design read the row for a firing's `OLD` and `NEW`, and read exactly after a second
misprediction. It meets the goal here, and collapses at Zipf 0.99, where a row has thousands of
writes a second and the plain storm still has 100%. Each row adds to the ones above it, unless it says otherwise.

| Change, at Zipf 0.99 | `threshold-rule`, % | Vote waits | `select-case`, % |
|---|---|---|---|
| First design | 98.4, 95.3, 92.7, 52 | | 99.93, 99.96, 99.9, 95.0 |
| Arguments guarded to equal their predictions | 99.2, 97.9, 93.9, 52 | 95,000 | |
| Six mispredictions before a read | 92.2, 91.7, 78.4, 26 | 2,300 | 99.99, 99.98, 99.99, 98.0 |
| The vote predicts the row, and rejects a guard that will fail | 99.7, 98.9, 98.2, 73 | 57,000 | 99.6, 99.5, 98.6, 80 |
| The same, but arguments are read | 99.4, 96.8, 94.9, 73 | 90,000 | |
| The same, but a read after two mispredictions | 99.4, 96.4, 83.4, 32 | 146,000 | |
| A crossing write waits only for the last promise | 99.7, 99.2, 99.0, 87 | 42,000 | |
| Instead, it reserves the row | 99.8, 99.3, 98.3, 74 | 65,000 | |
| Both | 99.90, 99.6, 99.4, 89 | 32,000 | 99.99, 99.94, 99.92, 99.0 |
| It also waits for, and preempts, promises older than 30 ms (chosen) | 99.93, 99.6, 99.4, 91 | 38,000 | |
| The same, but the vote rejects only certain failures | 99.2, 99.2, 99.1, 89 | 4,400 | 100, 99.97, 99.98, 100 |

- **Reading after a second failure was the wrong guess.** A writer near a crossing predicts below,
  then crossing, and loses to another one, so it needs a third prediction. All the losers took the
  row's lock instead, one after the other. At Zipf 0.6, two against six missed 103 against 3 actions.
- **More attempts alone made it worse.** The rejection returned the row after all of its intents. Those were
  about to fail, so every retry predicted "above" and none crossed, and each validation waited for
  the one before it. The site now skips the intents whose own guards fail on the predicted row.
- **The early rejection is a trade.** It gains 0.7 points of the top class under a rule, and loses up to
  one point of the lowest class under `select-case`.
- **What remains** at Zipf 0.99 is the crossing itself. An exact `OLD` needs all earlier writes of the row
  decided, so the row stops for a commit's time, and the transactions that wait hold intents on other
  busy rows. The lowest class is then shed.

### The whole storm

The final design on `storm.toml`, simulated as above, with another seed. All three pass, without a violation.

| Variant | Missed actions, by class | Top p99, ms | Mispredictions |
|---|---|---|---|
| `update-rule` | 0, 0, 0, 0 | 25.5 | 0 |
| `threshold-rule` | 1, 4, 2, 1 | 29.8 | 10,950 |
| `select-case` | 0, 0, 0, 0 | 30.0 | 12,103 |

On an idle machine with real servers, one run each at commit 8621741e, they also pass at 50,000 actions/s,
on 9.6, 9.9 and 9.8 cores. The plain storm took 9.6.

### CPU time

`measure_cost.py --kinds action --action-rates 10000,50000` on the storm, for one more action, over
leaders and followers. The machine had twice as many runnable threads as cores, so only the ratios
mean anything, to about 5%. All classes were on time.

| Variant | CPU time, against none | Allocations |
|---|---|---|
| None | 1 | 35.9 |
| `update-rule` | 1.00 | 36.1 |
| `threshold-rule` | 0.98 | 37.8 |
| `select-case` | 0.96 | 40.4 |

Two ideas were therefore not built: merging the overflow guards of one cell, and templates for the
other side of a threshold.

## Checks

- `tests/sql/speculative_differential_test.cpp` runs random procedures and rules with stale
  predictions, by template and with exact reads. Its first version found the known
  difference, overflow in a value that is used only to raise ([symbolic-execution.md](symbolic-execution.md)),
  which it now avoids. On 31 seeds no result differs. In one of them a template has a guard that the
  interpreter omits, because an argument happened to make two comparisons each other's negation.
- A condition over two sites was mispredicted six times in a row, and no check noticed, because each
  result was right. Only the site with the negative share returned its cells, and a guard with an
  unknown cell "may hold". Every site of such a guard now returns them.
- The simulator's variant `speculative_guards` keeps balances around their thresholds under faults.
  Seeds 1,000 to 3,999 had 234,000 mispredictions, and no wrong result, change or firing. Two of them fail
  other checks, whose causes are not known yet: 1114 the real-time order of a `DELETE` that finds no row, and 1866
  the release of an inherited intent after a cut link and a leader's failure.

## EXPLAIN

A static plan cannot say which rows a loop over a plan table names, or which statement ends up
resolving a lazy value. `EXPLAIN` therefore runs the interpreter, and withholds each row of another
site for one run, which reproduces the rounds of a real call. It reads the cells of its speculative
guards into predictions of its own, so it shows the branch that the rows select, whatever the leader
has learned. PostgreSQL's grammar has no `EXPLAIN CALL`, so the keyword is removed before parsing.
