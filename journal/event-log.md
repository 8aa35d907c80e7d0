# The event log

## Problem

The morning after could not be reconstructed. A site kept 24 MiB of outcomes of all classes, so routine checks evicted
a trip within seconds of a storm. An outcome named its readings but not their values, and nothing said who had changed a rule.

## Where to keep it

| Option | Verdict |
|---|---|
| A durable table that the action writes | An aborted or refused firing writes nothing, and those matter most. A second transaction for each firing could itself be refused. |
| A file that each replica appends to | Any size, and no cost in checkpoints. But a replica that starts from a peer's checkpoint lacks the events, so it needs its own transfer, recovery and reads from disk, in the simulator too. Not built. It is the next step if a site must keep more than its memory. |
| A subscriber that stores the outcome stream | It loses what is evicted while it is down. |
| A ring in the replicated state, filled when an outcome is applied | Chosen. The outcome is in the log already, so an event costs one copy, and durability, equality and exactly-once come from replication. |

Each checkpoint rewrites the ring. The checkpointer already waits for a log growth in proportion to the last checkpoint's size,
so a full ring makes checkpoints larger and rarer, and the thread's share stays bounded.

Rule changes have their own ring, so that a storm cannot evict the audit trail, nor a script of 100,000 rules the firings.

## Equal on every replica

Replicas read their options at their own start, so they can differ during a rolling restart. The leader therefore logs the
threshold and the limits, and age is measured by the logged horizon. Eviction is by event, not by block, so that an idle site's
last block expires too. It is bounded to 256 events an entry, and an idle leader proposes entries while any are due.

## What a full log evicts

One healthy 200-line check at criticality 15 pushed a committed trip out in 261 s, because the log evicted its oldest event.
`tests/repro/history_checks_evict_trip_event.py` shows it with a small log.

| Option | Verdict |
|---|---|
| Do not record checks that find nothing | They prove that a scheme was running, and saw healthy values, just before an incident. |
| A fixed share for each criticality | A healthy check and a trip usually have the same one. |
| Rank by effect, then criticality | Not enough: a check that writes a heartbeat row, or fails on a dead sensor at every sample, looks like a finding. |
| That rank, and within it the procedure with the most bytes | Chosen. A rare trip outlasts any frequent event of its criticality. |

A frequent finding still evicts all less critical ones. Failures do not rank below commits, because a refused trip is what an investigation looks for.

Each class is a queue of 32 KiB blocks that a checkpoint shares, and a scan merges the queues by sequence number. One sequence of blocks with
holes would have needed a copy of up to a block for each eviction, or a compaction; one allocation for each event would have made a checkpoint's start copy 290,000 pointers.

An event of format 4 does not say whether its check had a child. A commit with a vote wrote, and is a finding; one without ranks with shadow mode, above new
healthy checks and below all findings. Until a new leader logs its policy, replicas classify that way and evict the oldest, so that replaying old entries and loading a later checkpoint agree.

`get_outcome` searches the log, rather than `firmdb explain` querying the table, because an event has the whole outcome with its timeline, and the table's columns do not.

## Values without a cost to other rules

| Option | Verdict |
|---|---|
| Add the values to `ReadingUse` | Every check would copy and log its rows, and stored outcomes have a released format. |
| Keep the rows in the interpreter if the firing is critical | It misses a routine check that turns out to trigger a trip, which is the check that one wants. |
| Look the used versions up in the attempt's read set when it ends | Chosen. The interpreter is unchanged, and the choice can wait until the children are known. |

The sample that fires a critical rule travels in its `Firing`, because a refusal has no attempt and a failover or handoff
has no read set. For a routine check it is taken from the row's retained versions, only if the check is recorded. With the
log off, the cost is one empty field in a firing and in a completion, and a test of the threshold.

## Rule changes

A script's catalog chunks span many entries, and a failover can abandon them. Events that were appended first would
record a change that never happened, and events appended afterwards could be lost. They are staged, and the catalog head
commits or drops them. One batch then enters the ring with each entry, so that dropping a table with many rules is no long step.

## Measurements

`storm.toml`, seed 12, one run each on a 32-vCPU virtual machine. Both pass, with every class 100% on time.

| `event_log_criticality` | Top class p99 | Server CPU for each action | Disk written | Largest node |
|---|---|---|---|---|
| 15, the top class | 33.5 ms | 274 us | 2,543 MiB | 117 MiB |
| 2, every firing | 26.1 ms | 303 us | 3,104 MiB | 148 MiB |

The p99 is lower with more logging, so single runs do not resolve its effect on latency. Neither a run with the log off
nor one that starts with a full ring was made.

## What failed

- The first paged scan returned 13,818 of 25,000 events from another site, without an error. A step of the generator looked
  like the end of a page, because only stored tables marked a paused range. The same query from the site itself was correct.
- A rule whose condition could not be evaluated was recorded at the default criticality 8, so a broken top-class rule would
  have stayed out of the log.
- An export that ended at its first short page said nothing of a log that was wholly evicted. It now reads each site's
  range first.
