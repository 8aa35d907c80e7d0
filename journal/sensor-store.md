# The sensor store

## Problem

Readings were rows like any other, and nothing ever removed one.

| Seen on a running cluster | Cause |
|---|---|
| One removed sensor aborted 50 of 50 critical checks that summed its site | `DELETE` was refused |
| With `is_fresh`, 20,001 dead sensors did the same | The site sent every row, and home skipped the expired ones after the limit of 20,000 had applied |
| Dead sensors filled the row memory | Each kept its 256-byte node, and counted 448 bytes |
| After a restart, a breaker position that was published again stayed stale | It had the stored sample's time, so it was a duplicate |

The obvious fix, to free an expired reading, is wrong: a failed sensor would then drop out of a sum without an error, and the
sum would be too low just when a line is overloaded. Something must remain until an operator says that the sensor is gone.

## Three states

| State | Stored as | Why |
|---|---|---|
| Active | A 96-byte object with its key and latest row, in a hash index, an ordered index and a dense array | One cache miss after the bucket. A leader's cache of quiet ranges is a parallel array, so followers do not pay for it |
| Released | An entry of a packed, sorted, immutable block: key, two times, and the row with NULL for its values | It still has a name and a time for the error. A scan with `is_fresh` never visits the blocks, and a checkpoint shares them |
| Retired | A version without a row, for up to a minute | It keeps the sample time, so a late duplicate neither registers the sensor again nor fires its rules twice |

Superseded samples go to a ring for each table, linked for each sensor. [History](history.md) is that ring with a longer retention, and the state of a
window is another array by sensor index.

These options were compared by argument:

| Question | Options | Choice |
|---|---|---|
| Who releases | The leader logs each key; each replica decides; the leader logs a threshold | A threshold for each table. Followers have no catalog, and a logged key races with the sensor's next sample, which the leader has stored before the record applies |
| Whether a longer `valid_for` revives a released reading | A watermark of released expiries; a flag in the version | The flag. Under a watermark, a late sample that the new `valid_for` admits would be stale a second after it arrives |
| The log names a sensor by | Its dense index; its key | Its key. Replicas that migrate old data from different checkpoints number their sensors differently, and the index would save one hash of five bytes |
| `DELETE` is | A request of its own; a transaction's write | A write. It gets privileges, blocks, procedures and atomicity across sites from the commit protocol |

## DELETE beside samples

A sample waits for nothing, so one can be stored after a `DELETE` has its timestamp and before it is applied. Applying it takes the later versions
off the chain, adds the retirement and puts them back. For that, an entry's samples precede its other records.

The natural statement, `DELETE ... WHERE sampled_at < X`, scans the live sensors too, and any of their samples would fail its validation. Ignoring
them would not be serializable. So the bound goes to the site, whose validation ignores a sensor only if it was outside the bound both when it was read and now.

Episodes end when the delete is applied, or at the next sample if a committed delete is still pending. Without the second case, a sample that followed
the answer by a millisecond continued the old episode, and its `once` rule did not fire. I missed that the same holds for `OLD`: an independent test
tripped a rate-of-change rule on the deleted sample in 49 of 50 tries.

## A sample that is published again

It is stored again, without its rules, if the stored one is stale only through a restart or its release. That includes a client's own retransmission across
the restart, which was counted as accepted and stayed stale too.

I first extended this to a forward clock step that is corrected, and gave the copy its new steady time. Within 200 seeds the simulator found
two samples that fired twice: the later time made an open episode take the copy for a newer sample. A repeated trip is worse than a stale
reading that says so. A renewed sample now keeps its time, and such a reading stays stale until its sensor reports a new one.

Storing it without its rules missed a trip: the restart had aborted the pending firing, and a sensor that reports only changes sends no newer sample. Evaluating all rules again would
repeat those with an interval. So an episode records that a restart has aborted a member, as one of a `once` rule already did, and only such an episode fires again at the same sample.
The first version passed that sample through the whole of `apply_rule`, and repeated a write. For a rule with a hold-off and no condition, a key that had written before its descendant
was aborted left nothing to retry, so the sample renewed the episode, with the same start and therefore as the holder of its own hold-off. Now it can only retry. It cannot loop, because a restart marks
only the firings that are pending at that time, and each new firing clears the episode's flag.

## Cost

A reading cost 14 us over the cluster. I expected the passes and hashes to matter, and they do not: 200,000 readings/s also caused 41,000 disk
writes/s, which is one log entry for every 14 readings, and each entry wakes three processes several times.

One site of three processes gets 17 readings every millisecond. CPU time for each reading, less that of the idle site, on a machine with a load
average of 30 to 60:

| Version | us, each run | Log bytes | Median acknowledgement |
|---|---|---|---|
| Before | 21.2, 20.6; under more load 9.8, 8.1 | 48 | 0.8 ms; 4 ms |
| One record for each entry, and the sensor store | 22.2; under more load 13.5 | 32 | 0.7 ms; 2.2 ms |
| Also, a client that does not wait shares entries for up to 10 ms | 7.1, 6.6, 7.6, 6.9 | 32 | 7 ms |

A busy machine batches by itself, so the first two rows are cheaper there. The builds also differ in their transport, except for the last two.
At this rate the new representation gains nothing measurable, and fewer entries gain two thirds. The engine's own code takes 1.7 us for one more reading over three replicas
in `measure_cost.py`. What stands in the way of 3 us is the leader's wake-up and datagram for each request of 17 readings: it has 7.3 to 7.7 us
a reading including its idle time, and a follower 2.2.

Delaying every entry would limit a blocking publisher to 100 calls/s. A flag from the client cannot tell either, because an asynchronous call may
be awaited. So the leader delays only a client whose requests have overlapped eight times without a pause, and stops for 250 ms when that client
pauses before a reply, as one with a full window does. My first version needed one overlap, and delayed a burst of two. A rule's firing or a read of the sample ends the delay at once.
In the simulated storm topology with 200 actions/s and 2,000 checks/s, the top class's p99 was 19.3 ms with the delay and 19.6 ms without, and that of checks 11.6 and 11.5 ms.

| Memory for a sensor with a row of 25 bytes | Before | Now |
|---|---|---|
| Resident, from the slope between two table sizes | 340 bytes | 124, and 160 on the leader |
| Counted against the limit | 459 | 168 |
| Counted once it has expired | 459 | Under a third of that |

An idle site releases about 20,000 sensors a second, 41 for each entry. Resident memory did not fall within 12 s of a million sensors' expiry,
when a quarter were released.
