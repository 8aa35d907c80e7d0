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

## What remains

[The remaining misses](../docs/simulator.md#results) have an overloaded home, a slow leader, or
overlapping faults. I have no proof that every protocol must miss there: one without leaders would not wait for a
timeout at all. With leaders, each further fault costs a failure detection, and a leader that runs just
fast enough to send heartbeats is never detected. A lower threshold for a slow leader would also replace
a merely busy one at the peak of a storm; I did not measure that.

Two further changes would each remove a few, and are not built. W1 need not start a ballot while W2 is
silent and home is not, which now forces a revocation. With three replicas, a restart need only discard
the restarted replica's acknowledgements, because it must reach both peers.
