# Write templates and the interpreter's cost

## Problem

A four-row action took 15,600 to 23,500 instructions in the interpreter and `split_effects`: it built
symbols, assignments, guards and keys on the heap, only to encode them. A check that does not branch
on its readings built its 11 children in both of its runs.

## Design

| Option | Judgement |
|---|---|
| Match statement shapes in the compiler | Not built. It repeats the rules for intents and guards, and each new shape needs code. |
| A second partial evaluator | Not built. It repeats control flow, calls, `FOUND` and the logic of NULL. |
| Trace the interpreter at compile time | Chosen. Loops, calls, lazy `SELECT` and guards come from the code that they must agree with. |

The trace runs on symbolic arguments. An expression that depends only on them and on the context
becomes a step that fills a register; equal expressions share one. Keys and operands are
placeholders, and a guard's constant becomes a list of products. Any read rejects the trace.

A boolean is never symbolic, because the interpreter treats known and symbolic conditions
differently. The trace assumes a value, its step verifies it, and a depth-first search compiles up
to 16 paths. All of the interpreter's byte limits reduce to one bound on the longest text, and its
step limit to one upper bound, so a template never accepts what the interpreter would refuse.

`tests/sql/template_differential_test.cpp` compares the bytes on 1,500 generated procedures. With
the default seed, 5,779 of the 7,555 runs that only write use a template.

Not covered: an `IN` list whose order decides guard indexes applies only in ascending key order, and
a guard's message cannot depend on arguments, because the error is looked up by index alone.

## Each change's gain

Instructions for one run, from `experiments/write_templates/count-instructions.sh`, with clang 19,
`-O2`, mimalloc and no LTO. Each row includes those above it. The interpreter's figures include
`split_effects` and the destruction of the effects. `check_rule` has 6 readings and 11 children.

| Change | `add_4` template | `add_4` interpreter | `planned_transfer` | `check_rule`, run 1 | The same without its `IF` | `check_rule`, run 2 | `check_8`, run 2 |
|---|---|---|---|---|---|---|---|
| Templates | 6,728 | 22,916 | 27,062 | 11,222 | 68,328 | 79,014 | 22,116 |
| No triggers while reads are pending | 6,729 | 22,941 | 27,091 | 11,223 | 40,981 | 79,091 | 22,173 |
| Inline arena without zeroing | 6,299 | 21,857 | 25,120 | 10,935 | 38,422 | 74,891 | 21,419 |
| Short integers decoded by pointer | 6,299 | 21,857 | 24,824 | 10,809 | 34,804 | 71,081 | 21,163 |
| Integer operators in one call | 5,633 | 21,417 | 24,390 | 10,774 | 33,347 | 66,771 | 19,999 |
| `SELECT *` returns the decoded row | 5,633 | 21,421 | 23,556 | 10,312 | 27,697 | 61,181 | 19,999 |
| Keys built in the arena (dropped afterwards) | 5,785 | 21,430 | 23,645 | 10,343 | 27,745 | 61,229 | 20,003 |
| Arguments and readings built in place | 5,785 | 21,430 | 23,645 | 10,343 | 27,745 | 55,860 | 19,062 |
| Write set encoded without capacity checks | 4,936 | 20,581 | 22,845 | 10,343 | 27,745 | 55,860 | 19,062 |

## Time

Microseconds on one core of an AMD EPYC virtual machine, in 36 alternating rounds of
`program_benchmark 300 3`: the least, the median and the greatest of each round's best batch.

| Scenario | Before the changes above | After |
|---|---|---|
| `set_4` | 1.12, 1.18, 2.75 | 0.95, 0.98, 1.96 |
| `set_4,template` | 0.34, 0.37, 0.56 | 0.21, 0.22, 0.40 |
| `add_4` | 1.85, 1.92, 3.64 | 1.55, 1.61, 3.31 |
| `add_4,template` | 0.48, 0.51, 0.80 | 0.28, 0.30, 0.60 |
| `move_4` | 1.89, 1.96, 3.40 | 1.63, 1.72, 3.42 |
| `move_4,template` | 0.53, 0.55, 0.93 | 0.31, 0.33, 0.54 |
| `planned_guarded_update` | 2.34, 2.40, 4.18 | 2.01, 2.09, 4.01 |
| `planned_transfer` | 2.09, 2.15, 3.78 | 1.72, 1.82, 3.16 |
| `check_rule,first` | 0.66, 0.68, 1.56 | 0.60, 0.62, 1.34 |
| `check_4,first` | 0.38, 0.41, 0.91 | 0.34, 0.37, 0.83 |
| `check_8,first` | 0.68, 0.71, 1.47 | 0.57, 0.61, 1.52 |
| `check_rule,second` | 5.02, 5.22, 9.38 | 3.40, 3.56, 6.51 |
| `check_4,second` | 0.75, 0.79, 1.74 | 0.63, 0.66, 1.35 |
| `check_8,second` | 1.35, 1.39, 3.00 | 1.09, 1.16, 2.75 |

A template of four rows makes no heap allocation once its `WriteSet` has grown.

## Wrong guesses

- Building a key in the arena and copying it once saved nothing over `push_back`.
- Allocation was not the interpreter's main cost. The profile is flat: in the second run of
  `check_rule`, decoding rows and evaluating operators lead with 15% and 21%.
- One pair of long runs showed the faster code as slower. The machine's speed varies by a factor of
  2: the first `add_4` template took 0.48 us in its best batch and 0.85 us in a slow period.

## When the interpreter runs

| The interpreter runs | If |
|---|---|
| Every call | The message of a guard has an argument that is not constant, two statements assign one column of one row, or the program names 128 rows or more |
| One call | A computed value or an argument other than for `OUT` is NULL, two key expressions name one row, a text is several KiB long, or the call fails |
| One call | The keys of an `IN` list are not in ascending order, in a `SELECT`, a client's `UPDATE` or on a table with a `CHECK` |
| One call | A rule fires or names the row by its key, or the home has learned that a condition on a row differs from the first prediction |
| One call | Its branch is not among the first 16, or gives the nth guard another message than an earlier branch does |
