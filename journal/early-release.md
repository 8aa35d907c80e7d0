# Releasing intents before the log write

## Problem

The audit found locks held past the deadline + 20 ms. I traced every attempt that was still open 12 ms before its deadline.
In that 23 s run, 21,183 log entries took over 10 ms, and up to 36 ms at several sites at once. A follower's sync took
1.9 ms on average in the next run, and 5 ms in the slow episodes, of which under 1 ms was waiting for a CPU. The shared disk
was the cause. A participant waited for one more such write after it already knew the outcome.

## Options

| Option | Verdict |
|---|---|
| Apply the outcome to the replicated state at once | No. A deposed leader could not undo it, and checkpoints and the change stream would differ between replicas. |
| Keep the outcome beside the intent, in the leader's memory | Chosen. Readers and guards sort the known commits by timestamp and skip the known aborts. |

With 40 ms syncs at the participant, a waiting reader now gets its row within 4 ms in simulated time. It also removed a log
write from the failover reserve (`wide-area-failover.md`). I did not time it by itself on real processes. It does nothing
for a slow write at home, so a disk that is slow for all replicas still makes answers late.

## My first version returned wrong answers

I argued that an outcome is final, so acting on it early is safe. 36,000 standard seeds, and more with dense faults, found no wrong answer. The
audit's review found the hole: "abort" is also the answer for a **committed** attempt that home and the witnesses have
forgotten. That had been harmless, because only a deposed leader could still hold the intents, and it could not log the
abort. Now it skipped them, and served a snapshot with half of a transaction.

An abort now takes effect only after a confirmation of the leadership that starts after the message. `DeposedParticipantTest`
has both paths. No seed reached them: a leader must stay cut off from its replicas, but not from other sites, until a commit
is forgotten, and then serve a read that is older than its ceiling. The model has no reads at a deposed participant.
