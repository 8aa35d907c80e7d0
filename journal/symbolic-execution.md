# Finding intents in ordinary SQL

An action must update busy rows without reading them, and the user writes no hints. The hard case is
a loop over plan rows that sums `RETURNING` values and raises if the sum is negative: the guard's terms
are known only at run time.

| Option | Verdict |
|---|---|
| Match whole procedures against patterns | Not built: a loop or a helper variable silently turns intents into locks |
| Static symbolic analysis | Not built: it cannot know whether two statements name the same row |
| Lazy values at run time | Chosen |

A cell that has not been read is a symbol. Linear arithmetic and comparisons on symbols build larger
symbols. `IF symbol THEN RAISE` becomes a guard; any other use resolves the symbol by reading its rows.
Correctness therefore needs no analysis. Laziness alone would serialize reads, one round for each `IF`,
so a small static pass reads a value at once if its variable is used outside guards.

A row that has been requested but has not arrived is an unknown value. It propagates through
expressions, and the run stops only when control flow depends on it. An unknown branch that only raises
is assumed not taken, so four guarded updates without intents need one round of reads.

## What the differential test found

`tests/sql/intents_differential_test.cpp` runs random procedures with and without intents.

1. After assuming a guard that does not hold, a run can reach an error that exact execution never
   reaches. The guess that any error will do, since the transaction aborts either way, was wrong: the
   client saw "query returned no rows" instead of its own exception. A run that fails under assumptions
   is now repeated exactly.
2. `c + 32764` followed by `c - 2` was composed into one addition, which hid a `smallint` overflow and
   committed a transaction that should abort. It appeared once in 40 seeds of up to 1,500 programs. An
   addition is now composed only with one of the same sign; anything else reads the row.
3. When an addition overflows and a later guard also fails, the error is exact only if overflow is
   checked first. The test's reference site now does so. Real sites vote independently, so either error
   may be reported.

After these changes, seeds 1 to 100 (150,000 programs) give identical results, errors and final rows.
Overflow inside a guard's own arithmetic is not reproduced: that would add two guards for each operator.

## Speed

The budget is 14 us for each action at 70,000 a second; the executor's target was 1 us for four updates
and 3 us for a check of eight readings. Values are 16-byte trivially copyable datums, temporary objects
come from an 8 KiB arena on the stack, errors are values, and keys fit the small-string buffer. These
were designed in together and not measured separately.

`sql_benchmark < tests/sql/actions.sql`, Clang 19, ThinLTO, mimalloc preloaded, CPU time including the
allocation and release of the effects. The machine's 32 hardware threads had a load of about 33, which
moves results by a factor of two. Fastest and slowest of 15 batches:

| Procedure | Straight-line | Loop over plan rows |
|---|---|---|
| `blind_set` | 0.61 to 1.17 us | 0.91 to 1.87 us |
| `guarded_update` | 1.24 to 1.98 us | 1.64 to 2.57 us |
| `transfer` | 1.13 to 1.84 us | 1.52 to 2.23 us |

The check takes 0.49 to 0.73 us to request its readings and 1.52 to 2.81 us once they have arrived.

Guarded actions miss the target. The profile is flat: key planning 6%, expression dispatch 5%, the
allocator 6%, and no other function above 5%. ThinLTO made no measurable difference in three alternating
runs. The next step would be reusing the effects' vectors and strings between transactions.

`find_matching_rules`, with a different matching rule for each reading, takes 0.11 us with one rule,
1.4 to 1.8 us with 10,000 and 2.4 to 2.7 us with 100,000 (without ThinLTO). It does one hash lookup and
evaluates one condition in each case, so the growth is presumably cache misses on that rule's expression
nodes. Dropping the indexed equalities from the condition would touch fewer of them.
