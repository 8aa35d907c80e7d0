# Replication

## libraft

I read the public header of Debian's libraft 0.15. It has pre-vote, leadership transfer and pluggable
I/O. It does not fit: its `raft_install_snapshot` message carries the whole snapshot in one buffer, where
we need bounded steps, and its messages have no place for the restart protocol, confirmation rounds or
follower health. Adding those changes the voting and commit rules, which is most of the library. I did
not benchmark it. Verdict: write our own.

## A disk that may be old

Raft assumes that a vote or an acknowledged entry is never forgotten. A restored disk breaks that, and the
node cannot tell.

- **Catch up from the leader, then vote.** It cannot restart a whole shard, because nobody may vote.
- **A second protocol for whole-shard restarts.** The rare path would get little testing.
- **Chosen: a floor.** The node learns the greatest log position of enough peers and votes once its log
  reaches it. One rule covers one restart, all restarts and the first start. A majority of 2f+1 can miss f
  respondents, and up to f unverified ones may be damaged, so f + 1 + min(f, unverified) must answer. For
  three replicas that is all of them. The old-disk test shows that nothing less is safe.

Since a restarted node never votes in the term that it learns, the vote need not be stored.

The floor is not enough for five replicas. B acknowledges an entry, is wiped and recovers from C, D and E.
Then C acknowledges, and the leader commits with a copy that no longer exists. Votes have the same hole.
A vector of incarnation numbers in each message would close it, but the numbers would themselves need
storage that cannot roll back. Instead, C changes a random epoch when it answers B, and any epoch change
makes the leader collect its majority again. That costs one round trip for each peer after a restart, and
it also handles a follower whose log went backwards.

The floor can be an uncommitted entry that existed only in a leader's memory. If that leader restarts,
nobody reaches the floor, so later sets of replies may lower it.

## Catching up before voting

The first version voted as soon as it knew the floor, for any candidate that reached it. That loses no
entry, but the promise is that a node catches up *before* it votes. A new invariant reads the voter's disk
at every vote, pre-vote and candidacy, and requires every entry committed before its restart. That
version violated it in 14,155 of seeds 1 to 20,000. The present one passes them all.

Without those votes, a whole-shard restart with unequal logs has no majority, so logs must be copied
without a leader. Two ways to select the source:

- **From the probe replies.** It needs rules for stale replies and for peers that reply but cannot serve.
- **Chosen: from the vote requests.** A copy is useful only if somebody campaigns, and a request proves
  that its sender is caught up, running and without a leader. It also carries the position to copy.

A copy is equivalent to a delayed append from the leader that wrote its target. The target is above the
receiver's last position, so it replaces nothing that the receiver helped to commit. One assumption of
the follower did not carry over: a leader has every committed entry, but a stale candidate can be above
the floor and still conflict with an entry committed after the restart. The follower now compares the
predecessor's term for each entry, even at the commit index.

The cost: if the leader fails, or needs this replica for its majority, while the replica is recovering,
the shard waits for the catch-up. Commits had to wait for that before, too.

Reading the module again found three more holes, each of which now has a transcript test:

| Hole | Fix |
|---|---|
| A replica was caught up before the learned term was durable. After a crash it counted as intact, although it had forgotten a term in which it had voted. | Caught up requires a durable term. |
| Replies had to be within 200 ms of each other, because the bound on damaged disks holds at one instant. That made safety depend on a clock: of five replicas, A replies from an empty disk and catches up, then B is wiped and replies. | An unverified peer counts only if it was heard before, and probed after, the last epoch change. |
| Delayed probe replies completed the recovery but were rejected as clock samples, so a replica could lead with only its own clock. In the test, site time was wrong by an hour. | The first reply's error interval clamps site time. |

## Failure detection

Timers run on a clock that omits the process's own stalls. Without it, every replica of a site that wakes
from a pause sees an expired timer.

A leader that can send but not receive keeps its followers' timers from expiring. Making it step down
after one timeout would depose a good leader whenever its followers stall, so its heartbeats carry a flag
instead. The first version took 18.7 ms at the median and 36.2 ms at worst, in simulated time. The leader
kept sending entries, so a candidate's log could be outdated before its request arrived. Sending no
entries without a quorum gave 17.8 and 18.1 ms. The remaining 6 ms over a dead leader is the wait for a
missing acknowledgement: an idle follower answers only every second heartbeat.

With each replica running for 3 ms and then stopping for an exponential 15 ms, the backoff kept one
leader for 31 s. The cost is a slower failover until the timeout has decayed.

Real contention is burstier than that test. With 36 nodes under load beside other jobs (load average 37
to 74 on 32 vCPUs), the first version made 67 handovers in its first 13 s: a starved leader always found a
follower that had not stalled in the last few milliseconds. A successor must now have been free of
contention for 2 s and of starvation for 30 s. Three runs then made 7, 4 and 2 handovers. The background
load was not controlled, and the first version ran once. Those runs still had 34 to 46 false elections
over 12 shards while the timeouts rose to a median of 28 to 44 ms. A faster backoff would reduce them and
slow real failovers; I did not try it.

## What the tests found

One of the first 10,000 random seeds failed, on progress. A follower with a full write queue dropped
entries, the leader saw no message acknowledged in full and backed off, and catch-up became slower than
the load. The follower now buffers those messages, which the send window already bounds. The next
40,000 seeds passed.

I planted 16 single-line bugs. The 200 default seeds caught 6 of them, and the whole suite caught 13. The
other three (a floor that is never lowered, compaction of the checkpoint's last entry, and chunks from two
leaders) now have transcript tests. I had expected the random faults to find the five-replica holes above.
In 200 seeds they do not; only the scripted tests do.
