# Writers that read live sensors

## Problem

A writer commits at its largest proposal, about 1.5 round trips after its snapshot, and validates its reads there. Samples take no locks, so
"read 60 feeder loads, then open the cheapest breakers" never committed at 60 Hz. With 60 unsynchronized meters at 1 Hz, it did in 1 to 4 of 12 firings.
The readings must be those of the commit timestamp, so that timestamp has to be fixed before the last read.

R is the longest round trip, and W that to the witness. A validated writer takes 3R + W.

## Options

Only the last was built. The others were rejected on paper.

| Option | Time | Verdict |
|---|---|---|
| Delay samples behind a lock | 3R + W | Tried earlier, and [it lost trips](bugs/rules_fast_sensor_starves_writer.md) |
| Commit at the snapshot, with read timestamps | 2R + W | Every read pays for them, and a breaker that is read at 60 Hz always has a later one |
| Hold the first attempt's intents, and run again at their timestamp | 4R + W, and 2R whenever the new readings select another row | With noisy loads that is most runs. It also needs held blocks in the decider and in recovery, and other guards have relied on the held operation |
| Lock from the first read on | 2R + W | A program that seldom writes would block all readers in each run |
| Lock, and then read at the latest grant | 4R + W | The same as the next, with one more round |
| **Lock at a future timestamp, and read there in the same round** | 3R + W | Chosen |

A timestamp lock is an ordinary exclusive lock that also stops snapshot reads above it. It can cover rows that the first run did not write,
which an intent cannot. It has no log record, and the decider only gives the attempt its own block: an attempt whose reads are all at its
commit timestamp already needed no validation.

## Details that the design needed

- **Ties.** A snapshot follows all writers of its timestamp, but a writer precedes those with a higher id. A read that finds a write at exactly
  its timestamp therefore restarts the attempt. Home adds half a microsecond, which no site assigns.
- **Earlier intents.** One that is undecided at the grant may commit above it, and a guard leaves no version to detect that by. So the grant waits for all of them.
- **The site delays the read.** Serving a future snapshot at once would advance its clock by up to R/2, and weaken real-time order between clients.
- **A guard that fails in the vote is a read**, so the vote checks the locks first.

## When to lock

Locks serialize the writers of a row, while intents do not. 300 writers of one row under a 5 Hz sensor all commit by validation, some after a
restart, so locking after every failure would be a regression. The ages of the readings are a poor guide, because a rule's own sample is always new.
Sites therefore report each sensor's last interval, only to programs that can write. The thresholds of 0.5 and 0.125 expected samples were not tuned:
they keep that hot row on intents, and let 60 meters at 1 Hz lock without a failed validation.

## Checks

- Spin: four searches of `intents.pml`, with 11 mutations. Two mutations at first found no counterexample, because the reader outranked the holder and
  the other writer shared its row. They have a search of their own.
- The simulator's variant `live_sensors` detected each of six mutations within seven seeds. Two of them are now one.
- The first version checked the locks in each caller of `RangeRead`, and missed the table scan. A backup could then lack a commit below its timestamp. Reading the code
  found that, because the simulator scans only at its end. `RangeRead` now cannot be constructed without the lock table.
- The first version had a field in `Prepare`. That one byte moved `SessionsThatShareTheLinkDoNotProlongItsQueue` over its limit, as it is on 3 of 16 cluster seeds.
  A separate message leaves the storm's prepares unchanged, but that test's margin remains thin.

## Measurements

`LiveShedTest` runs the benchmark's workload in simulated time, with R = 15 ms and W = 9.8 ms at the worst home. Times are from the request's sample to
the outcome at a subscriber, over 40 firings, which all commit. Each row adds to the one above.

| Change | 60 Hz: p50, worst | 1 Hz | 60 Hz, breakers not read |
|---|---|---|---|
| Timestamp locks | 74.0, 77.3 ms | 73.1, 77.8 ms | 74.3, 95.4 ms |
| A join uses the readings of a range that the run has read | 58.3, 62.8 ms | 58.1, 61.7 ms | 59.4, 80.2 ms |

The limit for this design is 3R + W = 54.8 ms and four log writes. Without reading the breakers, about a third of the firings select one that they
have not locked, and take one more R. None takes two, because the retry locks the whole small table. The checks take 31 ms, and up to 66 ms behind a lock.

On real processes at 3e78a13b, with 0.9 cores of steal, all 1,000 firings committed in each of the three cases. Their p50 and p99 were 62 and 67, 61 and 67, and 63 and 85 ms.
Before the change of joins, on a loaded host, the first case had 78 and 96 ms.

**A locking read that nothing needed.** `SET load_kw = flow_mw` locked its row in the run that still awaited the reading, although the next run
made it an intent. Hundreds of writers of one row under a slow sensor then missed their deadlines in the lock queue. That run now skips the update.

**Overload.** I had assumed that wound-wait suffices. At 60 firings a second on the same breakers, 6 of 400 committed on real processes: the earliest deadline
always got the lock, just too late to use it. A request now ends once a grant could no longer lead to a commit. In simulated time 66 of 180 commit, which is the
rows' capacity of about 20 a second.

**The plain storm.** By callgrind, one more action took 250,185 instructions at c21c3207 and 250,698 at 3e78a13b. One more check took 91,453 and 92,180, with
four more bytes of messages. The simulated latencies were identical.

## A check, a plan and updates

The goal of 60 us for that firing is missed, and nothing here changed it. By callgrind, one more action of the storm at 12,000/s takes 305,000 instructions
with `--variant read-plan` and 261,000 without. No file has over 2,800 of the difference. Removing all of it would save 15%, and the rest is the commit's.
