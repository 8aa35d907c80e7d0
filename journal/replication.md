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

## Special cases and constants

The manual states the rules. These are their special cases and constants, as built.

### Restart

1. The replica probes its peers for their terms, last log positions and configurations, and does nothing else.
2. With enough replies from each voter set of the greatest log, it adopts the highest term and never votes in it. The highest position is its
   **floor**: a log that reaches it has every entry that this replica may have helped to commit.
   If a respondent is recovering itself, all replies must answer probes sent after the last restart
   that this replica noticed. On [verified](../docs/replication.md#file-status) files, it ignores an unverified peer whose log would replace its last entry.
3. It fetches entries or a checkpoint from the leader, or [from a candidate](#catch-up-without-a-leader).
4. When that term and a log that reaches the floor are durable, it is caught up. Positions compare by term first.

Until then it is `recovering`: it neither votes nor campaigns, and counts toward no majority. It is then `lagging`, which votes and counts, until it has
restored its checkpoint, applied the log and compiled the catalog. A `follower` lags again while it restores a checkpoint, or once it has [lagged](../docs/replication.md#failover) for 100 ms.

A vote or acknowledgement from before the restart may still await the rest of its majority. Every
message therefore carries a **restart epoch**, which changes when its sender starts, and when it answers a restarted peer that the recipient may never hear.
Among three voters, that peer must hear all.

- An acknowledgement counts only with those that the leader requested after it saw
  that follower's epoch. A restart thus delays no commit with three voters, and about one round trip with five.
- A candidate that sees an epoch change discards its votes. Replicas that are replacing a leader
  therefore ignore a restarted peer's probes, once, for 10 ms plus five round trips.

The epoch also names a process. A replica ignores a peer's process once its successor has answered a probe, and learns the last 64
such processes from its peers. So a replaced machine that keeps running cannot form a second majority.

#### File status

Each replica stores two values about its files, and sends them with every message.

| Value | Meaning |
|---|---|
| **Unverified** | It has started on an empty, damaged or [copied](../docs/formats/log.md) directory. That ends when it catches up while at most a minority is unverified, or follows a leader that has served. One that catches up beside an unverified majority tells its peers. |
| **Branch** | A random id of its log's history. It changes at an upgrade, when a leader is elected on an unverified majority, when that site starts to serve, and at a [rollback record](../docs/commit-protocol.md#rollback-detection). |

Branches reuse terms and indexes. So a process that has never had this replica's branch counts as a disk of another incarnation, and
neither log replaces the other. A branch that has served has a higher generation than its parent, and no replica catches up
while a peer has a higher generation than its own, unless their last eight branches show that neither history continues the other.

The replicas apply a branch's record at different times, and a crash must not separate them. So a leader first announces it as the
**next branch**, and waits until all replicas have stored that, or after 500 ms a majority. Two replicas share a history if one's
branch or next branch is the other's. A replica that misses the announcement must be emptied. The branch of an upgrade waits for all
replicas without a timeout, while the site serves.

#### Catch-up without a leader

The replica with the most up-to-date log reaches its floor, so it campaigns, or offers its log in probe replies if its disk hangs.
A recovering replica that hears no leader copies the most up-to-date such log that reaches its floor, and votes afterwards.
A copy resets no election timer, carries no commit index and replaces no committed entry.

It ends at the floor, with the term, when a leader with a quorum is heard, and when the source changes its epoch, loses the announced position or is silent for
three election timeouts. An interrupted copy keeps its entries and discards a partial checkpoint.

### Normal operation

The leader sends entries as they are proposed, up to `max_in_flight_bytes` (2 MiB) ahead of each
follower, which reorders them and acknowledges each sync. An idle shard of three sends about 1,300 messages a second.
A **confirmation round** shows, without waiting for a disk, that a majority still followed the leader after a request. One is in flight at a time.

### Failover

A follower asks for pre-votes after `min_election_timeout` (10 ms) without
a new heartbeat (`heartbeat_interval`, 2.5 ms); duplicates do not count. It asks half a round trip sooner, by at
most a third of the timeout. Followers time out in index order
after the leader's, and a replica answers once it has not heard the leader for two thirds of that
plus half the longest round trip. If its own log is longer, it
counts the request as a pre-vote for itself. Among three replicas, the two are a majority, so after a leader's silence the answer is the vote of the next term, and an
election takes one and a half round trips and one sync. Among five it takes a round trip more, and a replica that has granted a pre-vote ignores the
old leader for a round trip and a heartbeat interval, so that it can also grant the vote. The vote itself needs no sync:
after that shorter silence, a follower stores the next term in advance. It stores the current one
again if it hears the leader, or if no election follows within two timeouts. Of two candidates in one
term, the one with the longer log or else the lower index starts the next term without a timeout.

| Condition | Response |
|---|---|
| The leader hears no majority for about 6 ms, plus the variation of the round trip | Its heartbeats say so, stop resetting the timers and shorten them by a third, and voters allow for no delay. It stops sending entries within 1.25 ms, and steps down after three timeouts. |
| The leader's log write takes over `disk_stall_timeout` (50 ms), it is stalled twice in succession or for over a fifth of the time, or its clock is wrong | It hands over to a follower without such a problem, at most once per `min_handover_interval` (5 s), and unless it is stalled not in the first 100 ms of its term. Its own work is not a stall. After stalls, the successor must have had no stall for 250 ms, no repeated stall for 2 s and no starvation for 30 s. A follower with one of these problems delays its candidacy. |
| A replica is **lagging**: it has needed over a heartbeat interval to receive, restore or apply what is committed, or to compile the catalog | It delays its candidacy and is no successor. If it is elected for its longer log, it hands over as soon as a follower that is not lagging has that log, unless it will have applied its backlog sooner. A restarted replica lags until it has applied the log on its disk. |
| The leader is not at its site's own location, and has led for `min_handover_interval` or, at most once in that interval, cannot reach a site that others reach | It hands over to the replica there, unless that is lagging or has one of the problems above. That also undoes a `transfer-leadership`. |
| The replica at the site's own location answers a follower's probes, but not the leader's | The leader hands over to that follower within 500 ms, at most once per `min_handover_interval`. While that replica is stopped, the site's clients reach the leader [through a follower](../docs/cpp-client.md#failover). |
| The leader's link to a neighboring site fails in either direction, and a follower at its location reaches that one and all that the leader reaches | The leader hands over to that follower within about 2 s. |
| The successor does not acknowledge a handover | The leader selects another follower after 1.25 ms plus two round trips. |
| A replica was paused itself | Its timers exclude the pause. A leader sends heartbeats before it reads its backlog. |
| Heartbeats are over 1 ms late for more than about 2% of the time | The timeout rises by one heartbeat interval, to 12.5 ms, until about 1 s after that ends. |
| Three or more elections in succession fail, or their old leader is heard again within a timeout | The timeout doubles with every two more, up to `max_election_timeout` (500 ms), and halves every `timeout_half_life` (5 s) unless silences come close to it. After a single burst it falls back within about 250 ms. Crashes and handovers do not raise it. |
| A write fails | A leader first asks a follower to succeed it. The replica sends nothing more, and its node logs `failed` and exits with code 1. |

With `nearest_sites`, a leader announces itself to the clients when it is elected, unless it has just started or the clocks have just stepped.
It buffers up to 1,024 requests or 1 MiB until its first entry commits. The clients repeat any further ones.

Every deadline [reserves](../docs/transactions.md#deadlines-and-the-control-point) a failover of `min_election_timeout` plus two heartbeat
intervals, 15 ms by default, which covers the raised timeout of 12.5 ms. The reserve depends only on the cluster file and on syncs of over 2 ms, so a
rising timeout refuses no work. Only repeated elections or [stalls](../docs/replication.md#stalls), which already break the [timing assumptions](../docs/promises.md#timing-assumptions), raise the
timeout beyond it. The replica then reports a warning: raise `min_election_timeout_ms`, and the reserve follows. To exclude that,
set `max_election_timeout_ms = 12.5`; a host that keeps stalling for longer then keeps changing its leader.

**Simulated** time until another replica serves, with a 0.2 ms round trip, 0.5 ms syncs,
100 seeds and 3 or 5 replicas (`replication_test --gtest_filter='Failover*'`):

| Leader | Median | Worst |
|---|---|---|
| Dead, paused or unable to send | 11.0 ms | 11.3 ms |
| Unable to receive | 14.0 ms | 14.4 ms |
| Runs for 2 ms, stops for 30 ms | 11.0 ms | 11.2 ms |
| Runs for 2 ms, stops for 5 ms (it keeps committing meanwhile) | 13.8 ms | 14.1 ms |
| Asked to hand over | 1.7 ms | 2.1 ms |
| Dead, with 10 ms round trips; at most 35 ms with 3 replicas | 41 ms | 45 ms |
| Unable to receive, with 10 ms round trips | 48 ms | 56 ms |

| Resource | Bound |
|---|---|
| Durable entries in memory | `max_cached_log_bytes` (16 MiB) |
| Entries waiting for the disk | `max_pending_log_bytes` (16 MiB) on a follower, twice that on a leader. The store holds further copies of them. |
| Disk | Two checkpoints, the longest log so far, and one spare segment |
| Work in one poll | `max_apply_bytes` (16 KiB) plus what was just proposed, rounded up to an entry; one chunk |

### Site time

Site time is the median of the voters' wall clocks. Each replica measures them against its
monotonic clock every `clock_probe_interval` (100 ms) and after a step, and keeps the
measurement with the shortest round trip. One that delays alone could explain moves site time by at most
`max_clock_error`, so a stall is never taken for a [step](../docs/clocks.md). The previous site time stands in for a peer that has been silent for 20
intervals, and breaks the tie of an even count. A peer that has never answered counts as the site time of a caught-up one.

A step of a minority therefore leaves site time within the range of the other clocks, apart from half the asymmetry of a round trip.
A starting replica cannot lead until its probes are answered. After a suspension that stops the monotonic clock, site time lags until the next reply.

A replica whose clock differs from site time by more than twice `max_clock_error` warns and avoids leading. A leader hands over only after 100 ms of that,
so a [step of all clocks](../docs/clocks.md) causes no election.

### Tests

    FIRMDB_FIRST_SEED=1000 FIRMDB_SEED_COUNT=5000 build/tests/replication_test --gtest_filter='Random*'
