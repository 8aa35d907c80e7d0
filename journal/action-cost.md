# The cost of one more action

## Problem

One more action cost 57 us over the cluster, and moving its data takes 3 to 6 (`block-engine.md`). Timings of 36 processes on a shared
machine vary by a factor of two, so no change below a third could be seen.

## The measurement

`bench/simulation/measure_cost.py` runs the real generator and checker on the simulator's actors in one thread, at two levels of load.

| Option | Verdict |
|---|---|
| Hardware counters | The virtual machine has none |
| Timers around each call | They include the waits for a CPU, and give no directories |
| A signal every 0.2 ms that records the stack, scaled to the thread's CPU time | **Chosen.** The builds to compare run at the same time, under the same load |
| callgrind, switched on only for 200 ms of simulated time | **Chosen** for instructions. It is repeatable, but takes 2 to 3 minutes |

All figures below are for `capacity.toml` at even load, from 10,000 to 80,000 actions/s, at `-O2` without LTO or a profile, on a loaded 2.1 GHz Xeon.
Instruction counts use 10,000 sensors. The transport and the disk are excluded. All 36 replicas share one core's cache, so misses weigh
more than in a cluster. A change of representation must leave the simulated run as it was: the same messages, bytes and latencies.

## Where an action went

It took 147,000 instructions and 75 us. It has 3.5 writes, and an eleventh of a rule's check. No function had over 4%.

| us of 81, in one profile | Work |
|---|---|
| 9.6 | Applying its writes on three replicas |
| 13 | Storing, checking and resolving its votes |
| 7 | The check and its triggers in the interpreter |
| 5 | Firing the rule |
| 4.8 | Planning the commit, making the children, and filling the block |
| 4.4 | Its outcome on three replicas |
| 3.3 | LZ4 |
| 2.2 | The timer queues |

## Each step's own gain

| Step | Instructions | CPU time against the previous row |
|---|---|---|
| Before | 146,900 | |
| The write path reads votes in place, writes rows and changes through a pointer, and a leader resolves a row once. Timer queues keep their next time | 135,600 | -5% |
| Home slots and verdicts are read and written in place, and siblings share their `EpisodeLink`. Includes the change to idempotency keys | 134,000 | -2% with the next row |
| Plain children are packed in a `FiringBatch` | 128,900 | |
| Other changes to streams and stalls | 129,600 | |
| The four changes under "Cold structures" | 128,200 | -1%, -5% and -7% in three runs |

## Packed children

A child was a `Firing` of 450 bytes with its own hash entry and heap string on each replica. Its parent's record repeated its lineage and its link.

| Option | Verdict |
|---|---|
| A batch that is found by an ordered index of id ranges | A tree lookup for each outcome, and predicted ids make ranges overlap |
| A batch whose id is its children's, rounded down to 16 | **Chosen.** One hash lookup, which siblings share. Ids get gaps |
| A view type for every user of a firing | About 40 call sites, all on rare paths |
| One `Firing` for each batch that shows the selected child; any other lookup unpacks it | **Chosen.** Handoffs, fences, takeovers and snapshots stay as they were |
| Split each description into a shared and an own part | Saves 25 bytes, which LZ4 mostly removes, but each outcome must then be assembled from parts |

Only the leading plain children are packed, so the order of children needs no merge. The limit of 2 MiB on a transaction's children still counts
each child's own header, because a takeover unpacks them all. A test of that limit found this: 32 children with 120 KB each had come to fit.

## Cold structures

These cost few instructions but many cache misses. CPU time of their own files for each added action, in two runs:

| Change | Before, us | After, us |
|---|---|---|
| Timers of the next 131 ms are in a wheel with a free list, not in a tree of vectors | 2.1, 2.0 | 1.0, 1.0 |
| A block is found by its sequence, and a participant in a list of shards | 3.7, 3.3 | 3.1, 2.6 |
| A numeric of over 15 digits becomes a double by one division, not through its text | 0.56, 0.49 | 0.07, 0.07 |
| Each poll sorts three acknowledgements by insertion, and skips the load weights that are 0 | 1.1, 1.1 | 0.9, 0.8 |

240 simulator seeds had the same trace hashes before and after. Keeping spare vectors for the tree, in the first step, had left adding a
timer at 1.1 us: the misses were in the tree's nodes.

## Wrong guesses

**A faster codec.** 28% of the instructions were in `base/bytes.h` and `base/codec.h`, so I tried varints without branches and forced the inlining of
every scalar. Decoding five typical records took 1% to 8% fewer instructions, and encoding from 3% fewer to 13% more. A field costs 15 to 40
instructions either way. What helps is to touch fewer fields: to skip them, or to copy their encoded bytes.

**The write path would give 28,000 instructions.** It gave 11,000. What remains of a write on one replica is about 1,900 instructions in a
dozen parts of 100 to 300.

## Result, and what remains

The goal was 25 us, and 40 at a fan-out of 1. **Both are missed.** The first and the last build, run at the same time on a loaded machine:

| For each added action | Before | After |
|---|---|---|
| Instructions | 146,900 | 128,200 |
| CPU time, us, in two runs | 90.0, 82.8 | 78.8, 75.2 |
| Allocations | 29.4 | 24.7 |
| Log bytes on each replica | 757 | 739 |
| Top class's p99 in simulated time, ms | 20.9 | 20.7 |
| CPU time at a fan-out of 1 (with its check), us | 199 | 198 |

With the later changes to readings, retries and stalls, 93090c8 takes 129,900 instructions and 757 log bytes, and 8% less CPU time than the first
build in each of two runs (72.5 against 78.7 us, and 81.2 against 88.4).

A batch of one child shares nothing, and there the check and the firing of its rule cost more than the action's writes.

| Instructions that remain, of 128,000 | Directory |
|---|---|
| 60,000 | `state`, half of it on followers: 26,000 apply writes, 12,000 are LZ4, 4,000 decode records |
| 17,600 | `program`: the check, its triggers and the action's statements |
| 10,300 | `participant` |
| 9,600 | `txn` |
| 9,500 | `replication` |
| 15,100 | `shard` and `site` |
| 5,800 | `sched` and `rules` |

The objects of an action were the wrong target: all of `txn` is 7.5%. These parts of the design were profiled and not built:

| Not built | Most that it could save |
|---|---|
| One `CommitTiming` for each participant set and poll | 1,900 instructions, which is all the timing arithmetic |
| No `Transaction` for a child on its leader | A part of the 9,600 of `txn` |
| The other rare features of `Transaction` behind one pointer | 60 instructions |
| One record that resolves a vote and applies it | 700 instructions |
| A leader's vote shares the buffer of its record | 0.4 us |

A large gain needs less work for each write. A write parses its row to find a column, keeps an old version and appends a change record, on each of three
replicas. Columns at fixed offsets would remove the parse. They change the stored rows, and are not measured.

## A third attempt

These figures use `--imitate-servers`, on a loaded Zen 5. Without that option a simulated leader polls after every message. That added 20,000
instructions to an action (138,500 against 118,200), which a real leader's pacing removes, so they were a wrong target.

| us of 66 | Work |
|---|---|
| 17 | Firing the rule, and its check with the triggers |
| 14 | The participants' leaders: votes, intents and writes |
| 11.5 | The action on its home's leader |
| 6 | Writes on followers |
| 3 | Encoding and decoding messages |
| 2 | LZ4 |

| Step | Instructions | Time of the changed functions, us |
|---|---|---|
| Before | 118,200 | |
| The attempts of one poll share the measured delays (`txn::DelayCache`) | 113,900 | 1.10 to 0.71 |
| A row's list of intents holds their deadlines and classes, and only a write behind an outranked intent gets a timer | | 1.71 to 0.84 |
| A record field that has its type is not converted; a square root uses 128-bit integers | | 1.16 to 0.74 |
| An evicted outcome is parsed in place, a batch's votes are looked up together, and children are prefetched | | 8.56 to 6.62 |
| Long varints are read and written a word at a time | 111,400 with the three rows above | Not separable |

Together they take an action from 65.4 to 59.5 us, in one pair of runs at the same time. Later pairs of runs differed by up to 25% in
code that had not changed, so the instructions and each function's share are better evidence than that total.

| Later step | Gain |
|---|---|
| No row lookup for a table that has never had a row, as a sensor's | The 0.2 us of that lookup for each action's readings |
| A leader prefetches its votes for a batch of records | 0.86 to 0.58 us |
| The allocator's first segment is on huge pages too: 76 MiB of a node's 88, instead of 56 | At most 2.4% of user time, which is the gain with all 88. In each of nine real runs, a third of the sites had that; six runs showed a gain |

With these and the features that were added meanwhile, such as the ledger for [a site's recovery](../docs/site-recovery.md), an action takes 115,800 instructions.

| Tried and dropped | Result |
|---|---|
| A stream takes a record in parts, without a temporary copy | 100 more instructions, and the same time |
| Applying a write through raw pointers | 2,572 instructions against 2,567 |
| Prefetching the rows of all queued prepares | 1.1 us, to save 0.55 |
| Prefetching a reading's cache and episodes | No change in 3.6 us |
| Huge pages beyond the prefaulted heap | 1.5% more of the user time, but one such fault [causes an election](process-tuning.md) |
| 64-bit arithmetic for numerics (profiled, not built) | All of it is 0.6% of a hub's leader |
| No compression of entries (profiled, not built) | LZ4 is 10% of the instructions but 3% of the time. A log of 540 bytes for each action instead of 235 costs about as much in encryption, checksums and writes |

**Instructions mislead.** The write path runs at about 7 instructions a nanosecond. The time is in cache misses on the structures of an
action, which is visited about ten times over 20 ms, with other work in between.

### What stands in the way of 25 us

The goal is missed by a factor of two. A hub's eight saturated leaders on a quiet machine, before these steps, with LTO and a profile:

| Share of the thread | Work |
|---|---|
| About 33% | Sending datagrams |
| 14.6% | Checks: the interpreter 8.7, then their children and validation |
| 8.8% | Receiving datagrams and waiting |
| 7.8% | Applying the log |
| 6.7% | Readings and rules |
| 4.0% | An action's template, commit plan and slot |
| 3.5% | Decoding and handling other sites' messages |
| 2.2% | Votes |
| 2.0% | LZ4 |

The actors are about half of such a leader, so removing all of their work for an action's own commit would not halve it. The larger ideas:

| Not built | Most that it could save of 59.5 us, estimated from the profile |
|---|---|
| Followers keep votes, firings and outcomes as views of the entry | About 3 us. A follower must still parse each write to apply it, and followers are 26% busy where a hub's leaders are saturated |
| Triggers compiled to a template | 0.7 us |
| A leader does not decode what it has just encoded | About 1 us: its own prepares, and the records that it applies |
| One record that resolves a vote and applies it | 0.5 us |
| Ordered rows with their keys in the tree, for a check's range read | 0.4 us, for 16 more bytes in each row |

They sum to a tenth. A leader's profile has over a hundred parts of 0.1 to 0.8 us.

One cost grows under overload: `OutcomeStore::find_outcome()` scans its ring. It took 27% of the servers' time in one run in which
overloaded clients asked for their unknown outcomes. `event-throttle.md` has the fix.
