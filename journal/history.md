# History

## Problem

A check saw only each sensor's latest sample. At 60.5 Hz an angle advances 9 degrees in 50 ms, so one late stream made an angle check trip
below its limit. A writer that read a fast sensor also had to fit between two of its samples.

## Storage

History is the table's ring of superseded samples with a longer retention, so a sample is stored once. These options were compared by argument.

| Question | Options | Choice |
|---|---|---|
| What is discarded | Blocks by commit timestamp; a logged threshold in steady time | The threshold. Followers have no catalog, and one site's wrong clock advances every site's timestamps, which would erase all history |
| When a range fails | When a block is missing; when it starts before the threshold | The threshold, which freeing a block or a sensor also raises. Otherwise a slow table would answer in a test what a busy one refuses |
| Finding a time | Walk the chain; skip pointers in each version; an index of every 32nd sample | The index. Skip pointers cost tables without history too. It is only a hint, so no snapshot has it |
| Snapshots | Pin or share the blocks; copy each when the writer reaches it | Copy. A slow transfer then holds no memory. A block that was freed meanwhile is absent, and a last item has the threshold |
| At the memory limit | Refuse readings; discard history | Discard, since refusing readings stops protection. History alone takes at most half of the limit |
| `DELETE` | Removes the history; leaves it | Leaves it, or a closed range could change |

After a restart, a lookup of an old time walks the restored samples, in steps, until they have aged out.

## Reads

The history relation is no table of the catalog. A scan reads the sensors as usual, and each one's samples follow its row in the reply. They stay
encoded in one cell until the scan's filter. So privileges, shards, joins, missing sensors and freshness needed no second implementation.

A reader of a late frame uses the forced wait, with a threshold, so that earlier frames do not wake it: one restart, whatever the delay. With several
late sensors it awaits the slowest. Holding the read at the site would save a round trip, but its reply would be above the snapshot, and all other reads would need validation.

A condition that the planner cannot turn into a start, such as `now() - sampled_at < '1h'`, would silently select what is left. It is a compile error.

`last_known()` needs history, because other tables drop a released reading's values. Its mark in an outcome is an expiry in the year 9999. That keeps
the stored format, and such a reading then bounds no deadline without further code.

## What the simulator found

The variant `history` compares each answer with the acknowledged samples and with all other answers.

| Failure | Cause | Fix |
|---|---|---|
| Acknowledged samples were absent | A backlog replaced waiting samples that fired no rule | A table with history replaces none |
| After a forward step of 8 hours and its correction, a range was partial without an error | I converted its start to steady time with the offset of the oldest remaining sample, but the discarded ones had another | A range that starts before the last step needs a retained sample at or before its start |
| The same in 3 of 200 seeds | I compared the start with the step in site time, which was behind the sensors | Compare in steady time |

Then 500 seeds passed. Omitting the test of the threshold, or the history from snapshots, fails within 3 seeds.

## Measurements

Instructions for one more operation on three replicas, for tables without history: `measure_cost.py --instructions` on `capacity.toml`.
Each later build also has unrelated changes, the last one those of varints and admission.

| Build | Reading | Check of 6 readings |
|---|---|---|
| Before | 5,285 | 76,003 |
| With history | 5,398 | 76,688 |
| A sample finds its table with `find` instead of `operator[]`, which alone saves 101 | 5,295 | 76,403 |

Median milliseconds of `experiments/large_reads/measure_history.py`, with one replica for each site, at `-O2`, in one run on a machine with a load
average of 64. Python's client is at the sensors' site, and the gateway at another.

| Query | Python | Gateway |
|---|---|---|
| The latest reading | 0.04 | 0.5 |
| The newest frame; the oldest of 200,000 | 0.11; 0.19 | 1.4; 2.1 |
| The last sample before a time | 0.05 | 5.8 |
| Average of 60; 600; 18,000 samples | 0.15; 0.25; 3.6 | 0.7; 1.1; 7.6 |
| 18,000 rows | 15 | 30 |
| One frame of 200 sensors: the newest; 500 frames old | 0.32; 0.50 | 1.7; 1.3 |
| Join of 2 x 600 samples on their time | 1.9 | 5.9 |

The gateway's small queries vary with the machine's load more than with the query.

In simulated time with 10 ms round trips, the angle scheme with a stream 50 ms late commits its trip 61 ms after the frame if that stream is at
the action's site, and 101 ms after it otherwise. A rule on the early stream alone would skip frames, because a sensor's samples do not fire while its check waits.
So both ends fire, and share a hold-off.

## Not built

A history read is not paged, so it has the limit of 20,000 rows for each site. A join on the time makes one request for each row, where one range would do.
