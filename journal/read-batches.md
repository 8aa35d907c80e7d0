# Read batches and cheap checks

## Problem

One more check of 6 readings took 51 allocations, 4 messages and two interpreter runs. A join of 200 readings took 700 us, five times as much as a range of
the same rows. The goals were 12 us for the check, 200 us for the join, and 60 us for a check whose action reads a plan. **All three are missed.**

Callgrind put 39,000 of a check's 85,000 instructions in its two runs. A row was a heap string in the store's result, in the decoded reply and in the read set.
Each used reading had a vector of values, which was then encoded for the answer.

## Each step's own gain

Instructions on the leaders for each check of `capacity.toml` at 42,000 checks/s, with 10,000 sensors, at `-O2` without LTO or a profile.
They are those of tasks, message handling and sending, less the ingest of readings. The rest of each poll is excluded.

| Step | All | In the runs |
|---|---|---|
| Before | 84,800 | 39,200 |
| Rows keep one encoding, keys are views, used readings are flat, and reads share batches | 75,400 | 37,100 |
| Rows that a query names need no `ReadPlan`; faster decoding of numbers and hashing of requests | 70,200 | 31,900 |
| A read template replaces the first run | 64,300 | 26,200 |

Allocations fell from 51 to 16, and messages from 4.2 to 3.2. The simulated top class's p99 was 24.0 ms before and 24.1 ms after.

## Batches

| Option | Verdict |
|---|---|
| One task for a whole batch | It would save about 500 instructions for each read, but change the order by deadline, the bound on the queue and the length of a task |
| The read set points into the shared batch | One slow attempt would keep the others' rows, and its memory could not be counted. Copying 60 bytes is cheaper than a reference count |
| Batches of any size | A lost fragment would delay all their reads |
| A batch of up to 1 KiB for each destination, criticality and poll, with a task for each read | **Chosen.** It leaves at the end of the poll, when the transport sends anyway |

A repeated request and its reply travel alone. The transport recognizes copies by their bytes, which on a narrow link keeps repeats from piling up.
With 12 sites, few reads of a poll share a destination. Batches matter at a busy home with few neighbors.

## The template

| Option | Verdict |
|---|---|
| Record the first run's keys and branches, and replay them in the second | Estimated at the same gain, and it covers joins. But a value that differs between the runs, as after `is_fresh`, would read the wrong row |
| A second evaluator for whole checks | It repeats freshness, NULLs and errors |
| Keep only the statements that lead to a key, and only request the rows | **Chosen.** The answer comes from one complete run as before, so a wrong template could cost only a round trip |

A program has none if a key or the branch of a read depends on a row, or if it has a join, a subquery, a `LIMIT`, a call or a write. A program whose last call
read only at home skips its template, which would add to its single run. An expired reading at home is now noticed after the other sites' replies, also if its statement comes first.

## Joins

A join on a full key had a cache of plans, a hash table for each plan, and a cache of encoded requests, all for one row each. It now reads each row
directly, fills the joined row in place, and after the first pending row only requests the others. Lookups that read ahead return a part of their window without a copy.

## Validation at home

An action that read its plan at home sent its timestamp to every participant, and each replied although home awaited nothing. With three other participants
those were six messages. Now no site answers a mere announcement, and home sends one only if its own validation takes over 1 ms.
Without that fallback, two actions that each read what the other writes would wait for the resend at 20 ms.

## On real processes

Three sites of three replicas with 10 ms round trips, on a machine with a load average near 50 and up to 22% steal time. The table has the CPU time of all nodes
for one more operation, less that of the nearly idle cluster (0.8 to 1.1 cores), in three alternating runs. **974354f has LTO and a profile, and the new build has neither.**

| us | Rate | 974354f | Now |
|---|---|---|---|
| Check of 6 named readings | 40,000/s | 22, 23, 23 | 22, 22, and 27 in a run with 53% on time |
| Sum of a range of 200 readings | 4,000/s | 152, 165, 140 | 122, 145, 130 |
| Join of 200 readings | 1,000/s | 720, 750, 690 | 380, 460, 400 |
| A check, then an action that reads its plan | 9,000/s | 177, 227, 184 | 147, 190, 160 |

With equal build options on the simulator's actors, run at the same time, one more check took 41.6 and 45.9 us before, and 35.9 and 41.0 us after.

`national_phasors.toml` passed in one run on a quiet machine, with 99.3% of its checks on time, against 92% for 974354f. That build also had other changes to admission and readings.

## What stands in the way

A quarter fewer instructions gave an eighth less time. On the home's thread no function has over 3.1% of a check, and the kernel and encryption have 24%.
The machine has no counters, but the samples suggest cache misses on objects that wait a round trip: the `Transaction`, its `Run`, its client and its entries.
Reaching 12 us needs a check without those objects, which means a second path through admission, timers and the answer.

A join still evaluates each key in both runs. In a firing with a fan-out of 1, the two programs are a ninth of the leaders' instructions, and the rest is its reading, its commit and their polls.
A join of 2,000 readings still collapses at 300/s, in the background runs that read ahead.

## Not built, and wrong guesses

**Aggregation at the site.** An outcome lists each reading that it used, with its key, times and version, and the event log needs the rows. A reply with a partial sum would
have to carry nearly the same bytes. A sum of doubles would also round differently for each placement of the rows. It could pay for durable tables, which no check sums.

**Prefetching.** I prefetched the template's local sensors in two stages, and the transaction's objects on each reply. One more check took 42.2 us with that and 41.0 without, so it is removed.

**Allocations were not the main cost.** Removing two thirds of them and a quarter of the messages saved 11% of the instructions. The layers of a one-row `SELECT` cost more.

**A latency test held only by its seed.** Smaller replies shifted the phase of a paged scan, and a critical call then took 14.5 ms against a limit of 13.6. The old code exceeded that
limit on five of six other seeds, because the call waited for one step of the scan in each of seven polls. The steps after a read's first are now half as long, and those six seeds pass.
