# Recovery time and the control point

## Problem

Of 100,000 simulator seeds, 300 missed P2's limit of deadline + 20 ms, and two exemptions hid 270 of
them. At the same time most top-class misses on a real disk were aborts at the control point, 25 to
28 ms before the deadline. So P2 had to hold more often with less time reserved.

## Causes

I traced 59 of the 90 seeds that failed in 1,000,001 to 1,030,000 without the exemptions, and nearly
every failure of the later rounds.

| Cause | Change |
|---|---|
| Late duplicates of heartbeats, or of acknowledgements, hid a failed leader | Only a higher sequence number counts as contact |
| The old leader restarted during the election, and its restart epoch discarded the votes | Its probes are ignored until the election is over; so are outdated epochs |
| A few real crashes doubled the election timeout | Only failed or needless elections raise it |
| A pre-vote arrived early, or from a shorter log | It waits, or counts for the receiver |
| W1's recovery rejected home's revocation, which then needed a second ballot | The revocation is ballot 3 at W1, and needs no log write |
| Home ignored W2's acceptance of abort after it had raised its own ballot | That acceptance is final, and W2 announces it |
| A recovery message went to a leader that had just failed | Followers keep it; every role resends on a leader change |
| Recovery waited for its time although home had long been silent | It starts after 40 ms of silence |
| A request waited for a catalog, or a deposed leader's vote for its abort, until the deadline | Both end before the failover reserve |

The exemptions had described these misses as the unavoidable cost of elections. Most were ordinary bugs.

## Rounds

Every change alters all later timing of a seed, so only counts over a range compare. The changes of one
round were not measured separately.

| Round | Failing seeds | Per 100,000 |
|---|---|---|
| Exemptions removed | 90 of 30,000 | 300 |
| Duplicate heartbeats, pre-votes, restarts, the new revocation, buffered messages | 28 of 30,000 | 93 |
| Backoff, W1 forwards the revocation, the later control point, the fault reserve | 12 of 30,000 | 40 |
| Duplicate acknowledgements, a failover lead before a reading's expiry | 15 of 60,000 | 25 |
| Outdated epochs, home's own ballot waits for W1 | 8 of 40,000 | 20 |
| Commit e19fb74, fresh seeds | 23 of 100,000 | 23 |
| Commit 5c0f329, fresh seeds: a smaller poll budget on a slow leader, but recovery is deferred in overload | 23 of 100,000, 11 of them in overload | 23 |

Two of my changes caused misses of their own:

- Ballot 3 cancelled W1's recovery, and if home then stalled, W1 restarted only after its retry timer.
  W1 now forwards ballot 3 to W2 at once.
- I let home revoke as soon as W2's acceptance was overdue, and send ballot 5 as soon as it was logged.
  Two of 30,000 seeds then missed P2 with jitter and no fault: ballot 5 invalidated W1's reply just
  before it arrived. Home now logs that ballot early and sends it late.

## The control point

The old reserve covered a participant's request to W1 and four log writes after the control point.
The participant now sends earlier by its own distance to W1, and W2 still accepts a proposal while W1
logs its ballot. On the reference grid with 4 ms log writes the formula's lead falls from 22 to 17 ms
for a participant 10 ms away, and from 27 to 19 ms for one 15 ms away. What sets it now is a
participant's failover just as the decision arrives. Measured distances between the witnesses would
therefore gain nothing, and I did not build them.

A transaction that is undecided near its deadline is exposed to every fault there. A long deadline
therefore gives a quarter of its spare time to a `fault_reserve`; a short one gives nothing.

Top-class actions of 1,856 that miss their deadline in `simulate_storm`, in a 400 ms burst of the
reference storm with a tenth of its checks and no fault, one seed each:

| Variant | 0.5 ms syncs | 4 ms syncs | `nearest_sites` |
|---|---|---|---|
| `reserved_failover_count = 0` | | | 0 |
| 1, without `fault_reserve` | | 1 | |
| 1 (chosen) | 0 of 55,689, in the whole storm | 1 | 171 |
| 2 | 0 | 23 | |

With 2, three of 60,000 seeds missed P2's limit, about a fifth of the default's rate. In three more, the
`nearest_sites` cluster refused or aborted even the 300 ms deadline of the final probe. It costs 1.2% of
the top class on a slow disk and still does not reach zero, so the default is 1.

With `nearest_sites` on the reference grid, a failover takes an estimated 40 ms, twice P2's grace. An action
with a 60 ms deadline can commit, but cannot be answered in time if a leader fails before its decision
is logged. The default refuses it and keeps P2. With 0 it commits, and P2 holds only without failovers.

## A slow leader

In the traces of slow leaders, one poll took 2 to 10 ms, and an abort and its outcome record need
several polls. An earlier handover was ruled out, because it would also replace a merely busy leader.
But much of each poll was new work: `PollBudget` fell only while tasks were left over, by a quarter
each time. It now falls at once after a gap of over 3 ms between polls.

To get enough misses to compare, I temporarily changed the scenario: only slow CPU faults, 1 to 3 sites
of 3 replicas, no loss or bursts, a mean transaction interval of 2 ms, and 400 ms of load. Of seeds 1
to 5,000, 272 failed before the change and 32 after it. I did not measure it on real processes.

## Two errors of the simulator

- Seed 2058260 at e19fb74 failed `P3.result`. The only replica of site 0 had its clock stepped back
  50 ms, and read at timestamp 88.1 ms a row that another client had inserted at 90.9 ms. The empty
  result is serializable, and real-time order is promised only within the clock error. The replay now
  applies the initial load at its timestamps, and `P3.follows_load` checks the order that is promised.
- In seed 2094798, two slow disk faults added up, and one sync outlasted both fault records.

## From 16 to 2 failing seeds in 100,000

Eight of the 16 had a slow leader, and most others two faults near one deadline. One failure cost ten
CPU minutes to find, so I temporarily used a stress scenario: at most 4 sites, 200 ms of load with
timeouts of 5 to 100 ms, a fault every 20 ms, and only P2's checks. It found one every 6 CPU seconds.

| Round | Failing stress seeds | Per 100,000 |
|---|---|---|
| Start | 132 of 30,000 | 440 |
| A leader hands over after two consecutive stalls, not after 20 ms of them | 90 of 30,000 | 300 |
| The handover precedes the queued messages; a silent successor is replaced; split votes; a leader that cannot receive; buffered handoffs; clients find a restarted leader; five replicas reserve two failovers | 52 of 30,000 | 173 |
| W1 waits for a proposal before it starts a recovery | 47 of 40,000 | 118 |
| The next term is stored in advance; a site is silent after 25 ms; a reserve for a silent witness | 28 of 40,000 | 70 |
| A leader with a failed disk hands over; a burst raises the timeout briefly; late proposals are buffered | 52 of 60,000 | 87 |
| Home's next leader commits on a buffered acceptance | 19 of 60,000 | 32 |
| A rejected proposal is revoked sooner | 21 of 60,000 | 35 |

The changes of one round were not measured separately. The counts are noisy: a run within the sixth round
had 37. That round and the last show no gain here; their causes came from traces of longer seeds, where
a burst had left the election timeout at 28 ms, for example.

**Commit by the next leader.** A new leader of home revoked every inherited attempt while the witnesses
were recovering it toward commit. If W1 then failed, home needed a second ballot. No rule lets home finish
in one round with either witness while it proposes the opposite value, so the fix is to agree with them.
The cost is a log write before each revocation, which tells later leaders that commit is no longer
allowed. The control point did not move for it.

| Tried or considered | Result |
|---|---|
| Send ballot 5 at once, or as soon as W1's reply is due | Removed. It invalidates that reply, and seed 4015105 missed P2 with one fault and jitter. |
| W1 waits a full round trip for the proposal | Shortened. It delayed recovery when home was lost but not yet silent. |
| A `fault_reserve` up to 10 ms larger for low criticalities | 31 against 52 of 60,000. Not adopted: it aborts more work and does nothing for the top class. |
| Grant votes before the term is durable | Not built. A delayed message across a whole-shard restart could give a term two leaders. |
| Check each lock against its transaction's deadline, not its attempt's | Not done. It would have excused 4 of 16 traced locks, which a contingency made due early. The check stays stricter than P2. |

In three alternating 15 s storms, the top class had 100%, 99.989% and 100% on time without these changes,
and 99.993%, 99.996% and 100% with them. The servers used 14.3 to 14.9 and 14.8 to 15.1 cores. My one run
of `leader_faults.toml` had 59 s of hypervisor steal and no baseline. It failed with 99.44%, 21 late answers
and one late lock.

## A lagging replica

An audit saw a 193 ms failover to a follower that had just restarted. With a 200 ms replay in simulated time:

| Case | Without commits, before | Test's limit now |
|---|---|---|
| The replaying follower has the longer log, and the leader dies | 205 ms | 17 ms |
| The same during the restore of a checkpoint | 287 ms | 17 ms |
| A handover to the replaying follower is requested | 207 ms | 5 ms |
| The same just after that follower's partition heals | 111 ms | 5 ms |

I expected the last two to pass, because a lagging follower was no successor. But its backlog vanished for 2.5 ms
whenever a measurement ended. One measure now covers receiving, restoring, applying and compiling, and replaces
a separate 250 ms timer for the catalog. It could explain the multi-machine outage after a heal only together with an
election, and that run has no logs, so its cause stays unknown.

## From 3 to about 1 failing seed in 100,000

| Seed | Cause | Change |
|---|---|---|
| 9143334, 9120405 | One restart changed epochs four times, and each change discarded every acknowledgement: no commit for 55 ms | An epoch constrains only the quorums that its sender is in |
| 9120405 | A granted pre-vote request also counted as a grant. The vote split, and the deposed winner waited for a timeout. | Neither happens now |
| 9137471 | Overload disabled the copies to followers, so W1's failover lost a request | A smaller limit instead of none |
| 10013947 | A slow home overrode a recovery, although it had an acceptance from 0.6 ms after the deadline | It uses that acceptance |
| 10146798 | My own: after a whole-shard restart all replicas lag, and each delayed its candidacy by 140 ms | The delay has two round trips, not ten |

Two temporary stress scenarios found more: 1.3 to 2 ms syncs with a fault every 20 ms, and the same syncs with an
overload burst in each seed. The changes of one round were not measured separately, and other changes to the engine lie
between the rounds.

| Round | Faults, of 30,000 | Bursts, of 12,000 |
|---|---|---|
| Start | 38 | |
| Epochs; an acceptance cancels an unsent revocation (the cause of half of the traces); copies in overload; an earlier pre-vote | 21 | |
| Buffered decisions and ballots in the first entry; split votes | 18 | 18 |
| A new leader measures its log latency instead of assuming 1 ms; the late acceptance | | 5 |
| Recovery starts when home has a new term (no gain, removed) | 16 | 9 |
| A lost unlogged ballot is repeated; only the sender's or receiver's overload limits copies | | 7 of 24,000 |

The copies cost a tenth more CPU time in `overload.toml`, so a saturated machine still sends none. Counting near
misses failed as a cheaper measure: 1% of the seeds have an answer within 1.5 ms of the client's own timeout, many
without a recent fault.

Every run of 100,000 standard seeds:

| Engine | First seed | Failing seeds |
|---|---|---|
| a1d750d | 10,000,001 | 1: 10013947 |
| e6210fc without 50a6c19 and 7d43207 | 10,100,001 | 3: 10146798; a late firing (10181402); `P3.follows_load` (10121352) |
| 2c0460b | 10,200,001 | 2: a late firing (10223973); `P5.shedding_order` (10248850) |

I consider the last seed of each of the later runs an error of its check. In 10121352, all of a site's clocks had stepped back. The check allowed a client's
transaction to precede another client's load then, but not its child. In 10248850, the site refused all 90 calls of the lowest class and
62 of 94 of the top class, but the check counted 81 lost refusals as admissions.

## What remains

A **late firing** is created less than one wide-area failover before its deadline, by a late reading or by a
parent with a later deadline. It is refused or aborted at once. If the leader fails within that log write, the outcome
waits for the failover. No reserve helps, because the firing did not exist earlier, and P4 requires its record.

[The other misses](../docs/simulator.md#results) mostly have two or three faults within about 40 ms
of one deadline, a slow leader that then fails, or a failover while overload limits the messages to
followers. I have no proof that every protocol must miss there: one without leaders would not wait for a
timeout at all. With leaders, each further fault costs a failure detection of 10 ms.

The simulator's slow CPU counts as stolen time. A real leader that is slow because of its own work does
not hand over, because its successor would get the same work.

Two further changes would each remove a few, and are not built. A participant could release its
intents when the decision arrives, not when it is logged. W2 could reject ballot 0 on a participant's request
and tell W1's replicas. If W1 has no acceptance either, its next leader would then choose abort without a round trip.

The final run of 100,000 seeds, from 11,000,001 at 588633a, had one failure. In seed 11015062, with `nearest_sites`, a parent fired a
child 30 ms before that child's deadline, and home lost power before it had logged the outcome.
