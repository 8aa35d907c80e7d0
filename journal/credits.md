# Credits

## Problem

Admission had five levels, each added for one case: queue delay, a limit of open transactions that shrank with slow decisions, held firings, refused
firings and the contacts' level. They refused work instead of ordering it, and two of them misread their signal:

- Slow decisions shrank the limit, although shedding cannot speed up a stalled witness.
- On shared CPUs, the top class counted 16 times against the others. `overload.toml` had 1.2% of its second class on 8.4 of 12 cores, and 18 evenly loaded sites
  had 100 / 27 / 7 / 4% with 10 cores idle.

## Design

New work waits in one queue until it has a credit. The number of credits is 32 ms over a transaction's cost.

| Question | Options | Choice |
|---|---|---|
| What is the cost? | Busy time over completions is huge before a burst and infinite while a peer stalls. Time over units of work, between polls that leave tasks ready, is neither | Units of work. It needs no new clock, so it runs in the simulator as on a server |
| What if the estimate is too low? | Readings and other sites' votes take an unknown share of the thread | A ready task holds 8 credits, so the run queue stays a few milliseconds long |
| What if it is too high? | A thread without credits is never saturated, and would never measure again | The samples decay towards a fast CPU's cost |
| When does a credit return? | At the outcome, a stalled peer or 400 open blocks would take them all | At the outcome or after 32 ms. Counts by 4 ms epoch need no timer |
| A share for the classes above? | Fixed shares of 16 levels leave little to the four that an application uses | Only credits at or above a criticality count for it |
| Credits for each destination? | A check's destinations are unknown until it has run | A site announces the criticality that it still serves, as before, but now from its wait queue |
| Which waiter starts? | In deadline order, every one has waited half of its time, and a check's early children miss | The most urgent while that is fresh, and otherwise the least urgent |

A firing reserves credits for its rule's mean number of children. The old mean was the site's, so one wide rule would have throttled every other.

## Measurements

`firmdb-simbench --imitate-servers`, one seed each, with the storm phase alone for about 1 s (3 s with stalls). Figures are % on time. At 4 us a unit, a simulated leader serves about 11,000 actions/s, so an action is about 18 units.

| Workload, class | Before | 8 units a transaction | 12 units (chosen) |
|---|---|---|---|
| `overload`, second class | 28.3 | 37.6 | 43.6 |
| Its actions that started and were aborted | 4,445 | 613 | 303 |
| Its median, ms | 69 | 47 | 43 |
| `capacity` at an even 160,000/s, lowest class and checks | 50.6, 60.1 | 55.2, 51.5 | 63.0, 43.7 |
| `contended_hosts` at 3 us a unit, from the top class down | 99.26, 98.7, 97.8, 87.8 | 99.15, 98.5, 97.9, 86.6 | 99.34, 98.7, 98.8, 89.0 |

The top class had 100% in the first two workloads throughout. The checks are less critical than every action, so their loss is the intended order.

**Wrong guess:** generous credits are harmless, because the run queue's weight catches the excess. With 8 units, too much started at once and the lowest class starved after it had been paid for. Doubling the
weight of a ready task instead gained nothing (36.7%).

## On real processes

One run each on a quiet 32-vCPU machine, with the design above.

| Workload | Before | Credits | Late answers, elections |
|---|---|---|---|
| `overload`: top class, second class | 100, 1.2 | 99.74, 57.1 | 291, 6 (before: none) |
| The same, a shortage removes none or half of the credits instead of a quarter | | 98.35, 56.0 and 98.81, 37.0 | 141, 9 and 38, 4 |
| 18 sites at an even 200,000/s | 100, 27, 7, 4 | 99.53, 98.6, 98.1, 90.7 | 126, 14 |
| `noisy_hosts`: top class, lowest | Lowest 98.8 to 99.9 | 99.993, 99.9; passes | |
| `contended_hosts`: top class, lowest, three runs | 99.8, 98.7 to 99.7 | 99.53, 95.7; 99.72, 98.4; 99.78, 98.9 | 28, 12 and 7 late answers or locks |

**Wrong guess:** fewer credits would keep shared CPUs free enough. Elections came with every value, and also on 18 sites at 15.8 of 26 cores in the mean. The old weight of
the top class had avoided them only by leaving the CPUs idle. A leader that waits for a CPU is stalled, and its successor would wait for the same ones. So a follower on shared CPUs now
triples its election timeout while it waits too. `load-policy.md` dropped such a timeout because it delayed failovers of leaders with CPUs of their own, which this one does not touch.

The lowest class of `contended_hosts` was refused although the thread was not full. A lower class holds its credit for the whole 32 ms, so an estimate that is a little high caps its rate.
The limit now doubles while polls finish their work. In the simulator that changes nothing beyond the spread (89.0 and 89.9%), because its hot site is saturated.

**That was not enough.** On CPUs that the kernel shares among all nodes, whatever the second class gets makes the top class wait for one, in queues that no priority of ours orders. The late answers came
in bursts, without an election. Each cell lists single runs with the longer timeout, in % on time from the top class down:

| The lower classes' credits in a full shortage | `overload` | Late answers | 18 sites | Late answers |
|---|---|---|---|---|
| 0.75 of the estimate | 99.76, 48.5; 99.05, 36 | 69; 250 | | |
| 0.4 | 99.30, 29; 99.64, 35 | 68; 26 | | |
| **0.1** | 100, 11.5; 99.992, 10.4 | None | 100, 89, 16, 11 | None |
| 0.75, less 15 for each credit of the top class | 99.19, 17 | 23 | | |
| That, only as the CPUs go from 70 to 90% busy | 98.54, 22 | 65 | 99.994, 99.8, 99.9, 88 | 1 |
| The same with 5 for each credit | 98.44, 32 | 1,261 | | |

The top class comes first, so I kept 0.1. It misses the second class's 50%, and still sheds on 18 sites while cores idle. `contended_hosts` had 99.80, 99.5, 99.6 and 99.2% with it.

**Wrong guess:** the old weight of the top class would restore the old result. The last three rows also had 1.5 times the credits without a shortage, and I did not measure the two apart.
That factor was meant for `hub` on 8 shards at 250,000/s, which had fallen from 100, 99.9, 100, 75% to 99.99, 99.9, 92, 11% with the first credits. It gave 99.72, 98, 92, 21% under 3% steal, so I removed it. That loss is unexplained.

## Programs that cost more

A root takes credits for the mean cost of its rule, procedure or statement. Only programs that are not typical have an entry.

| Resource | Collapse | Now |
|---|---|---|
| The background threads | Deadline order served only runs that were about to fail, after their reads had been paid for | Such roots wait in a queue of their own, and start at 1.1 times their mean background time. In the common pool, one of 11 ms would take a third of all credits while the leader idles |
| Compilation | The same order, and each completion dispatched up to 1,024 deferred requests again | A statement is refused at once if those ahead take half of its time. A deferred request is dispatched when its own statement is ready |
| Recurring expiry events | 40,000 silent sensors fired 75,000 times a second | They take a quarter of the credits. A backoff for each sensor would also have delayed the recheck of a single silent one |

In `credit_test.cpp`, at 3 and 10 times the capacity, long checks committed 8 and 7 of a possible 100 a second, and distinct statements 41 and 30 of 400. Both now exceed 80%. The first version of the
test of long checks also passed on the old engine: its loop was too short to leave the leader's thread.

## Storms of firings

Skipping had a delay limit for each criticality, a state of saturation, two hold times, a set of storm rules and an exemption for each sample's first firing. It now has one clock for each criticality, which
each firing advances by its credits. A firing is skipped if that clock is more than half of its deadline ahead. The storm tests passed unchanged, except for firings at another site, which now count three credits: nothing defers their messages.
The exemption of rare rules stays, because the clock is not fair among rules.

**Not built: markers.** A due rule was to be logged as a marker, and become a firing only with a credit. But each sample's refusal needs its own outcome with the arguments, and followers cannot evaluate those. So a
marker would be as large as today's skip, and would add a second path through episodes, the order of firings and failover. A firing that is made and then refused still ends a `once` rule's episode.

`hub` on one simulated shard offers its top class twice the shard's capacity, and the readings and refusals take most of the thread:

| Step | Top class on time, % | Late answers |
|---|---|---|
| Before | 13.4 | 12,506 |
| Credits | 11.1 | 18,495 |
| Skipping by credits | 13.6 | 13,255 |
| Tasks yield to delayed readings while the top class itself lacks credits | 18.9 | 0 |

The top class had been losing its time in the readings' backlog, so running fewer of its tasks committed more of them. If it has credits, its tasks keep their share: a late refusal is better than a missed trip.

## What remains

- A node that is too slow even to match a storm's conditions still delays all readings.
- A waiting request is resent after a failover, so a new leader reads more of them at once. A simulated node reads them all before its first heartbeat, and at 31 us a unit it is then deposed, repeatedly. A server
  sends overdue heartbeats between batches.
- Restarts keep their own budget. It was deleted later.
- `hub` commits about 4,700 top-class actions a second on a simulated shard that serves 11,000 without the other classes' refusals and the readings.

## The final policy against the one with a weight

These alternated on one quiet machine. The weighted policy lets each credit of the top class count up to 16 times against the others as the CPUs saturate, with the same floor of a tenth.

| | A tenth in a full shortage (kept) | Weighted |
|---|---|---|
| `overload`: top and second class in %, late answers | 99.991, 13.2, 0; 99.377, 12.7, 43 | 98.841, 24.3, 31; 99.893, 26.4, 3 |
| `contended_hosts`: top and lowest class, late answers and locks | 99.861, 99.6, 3 | 99.854, 99.4, 8 |
| `hub` on 8 shards at 175,000/s: lowest class, checks | 96.8, 81.5 | 94.6, 86.5 |

So the kept policy also has late answers under overload, in one of four runs. The policy before credits had none in three, with 1.2% of the second class. The cause of those bursts is not known.

Two promises lost their tests with the mechanisms that credits replaced: that a short or recurring stall sheds nothing, and the level that a site announces to the others.
`admission_level_test.cpp` has them again.

## Credits reach the client

The figures of this section and the next are single runs on a host with 35 to 45 runnable threads on 32 CPUs, so peaks vary by a third between runs.

With credits, `firmdb-bench increments` collapsed past its capacity. At 250,000 offered a second, a profile of the leader showed why:

| | Before | After |
|---|---|---|
| Receiving, queueing and refusing | 65% of the thread | 17% |
| Running tasks | Under 6% | 18% |
| Messages received for each attempt | 96 | 2.2 |
| Lost leaderships | 36 | 0 |
| Commits a second, without and with `RETURNING` | 86,000 and 7,000 | 153,000 and 110,000 |
| Late answers | 55,000 | 0 |

The client's back-off waited for a refusal, and credits had delayed that by half of the timeout. Until then it sent everything, and resent what had waited 50 ms. One batch of 32 datagrams
held thousands of requests and outlasted the election timeout, and after each election all were sent again. In `admission_level_test.cpp`, a flood commits 25 calls without the limit, and over 2,160 with it. Heartbeats now go out between datagrams; I did not measure that apart.

| Option | Verdict |
|---|---|
| Refuse at once, as before credits | A burst that fits its deadlines is refused again |
| A fixed window at the client | It caps a distant client, and waits for locks fill it |
| Send in proportion to the answers | Low before a burst, and zero in a stall |
| A mark on each answer | It arrives only with a commit, and also slows a client that gets its fair share |
| **The leader reports how many of a client's requests wait** | The client sets its limit below what it has outstanding. That is idempotent, so it needs no notion of a round trip |

**Wrong guess:** a report at any 32 waiters. A block returns dozens of credits at once, so the leader's queue ran empty, it announced no level, and less critical work started in the gaps. The report now needs a wait of 12 ms.

**Wrong guess:** a limit that doubles each 50 ms. A publish is refused after 25 ms, so the limit grew as fast as the leader served, and it refused 6,000 publishes a second for 4,000 stored. With growth
in the square of the time, goodput at ten times the capacity rose from 56 to 104% of the peak.

## The table

`firmdb-bench overload` overloads 15 resources. Its first run failed most of the rows below. Cells are goodput in % of the peak, and trips on time in %, at 2 and 10 times the peak.

| Row | First | Cause | Change | Then |
|---|---|---|---|---|
| `readings` | 117, 51; 98, 100 | Receiving the excess | Publishers have the client's limit | 144, 104; 100, 100 |
| `sensors` | 0, 0; 78, 45 | Both queues were full, so each reading was stale when stored. A poll took 3 ms | After a refusal, each queue allows 25 ms. Readings below the top class get 1 ms of a poll | 121, 99; 100, 100 |
| `firings` | 22, 3; 99.9, 98.8, with 53,000 late outcomes | Tasks yielded to readings of their own criticality and had 5% of the thread. So 37,000 firings were made for 8,000 started | Tasks yield only to more critical readings, or to a backlog of 50 ms. A rule whose firings are overdue is skipped | 107, 30; 100, 100, none late |
| `expiries` | 57, 6; 100, 51, with 4 elections | Each excess event was made and refused, and two hash maps of all sensors grew in one step | The same skip, and maps that grow in steps | 70 to 107, 26 to 30; 100, 100 |
| `reads` | 7, 26; 100, 100 | The flow window limited the link, which nothing counted as narrow. 26,000 replies a second were computed and dropped | The window counts. A read waits at its home while the link back is full | 143, 153; 100, 100 |
| `link` | 88, 55; 89, 83 | The link's level changed only each 20 ms, in which a flood filled it for 200 ms | It is updated in each poll | 95, 98; 100, 100 |
| `clients` | 17, 0; 72, 48 | The socket is first in, first out. Beyond 25 ms, clients take the leader for lost, and add their load through the followers | Replies report a socket delay of 5 ms, and a timeout counts as such a report | 76 to 91, 95 to 108; 84 to 100 |

The trips of `link` also changed. They were inserts at first, which need a read and a validation, and so twice the round trips of the usual update. The later figures of all rows but `readings` and `reads` include that gain; with inserts, `sensors` had 90 and 98% of the trips.

`calls`, `votes`, `programs`, `statements`, `row`, `lock` and `log` needed nothing more. `subscribers` kept its trips, with 64 to 93% of its goodput; I did not find out why.

**Wrong guess:** a read can be ignored, because its home repeats it. The copies of a large read also keep its snapshot, so it restarted after its reply had arrived. An ignored one now keeps it too.

**Wrong guess:** a backlog needs only 25 ms. A storm's first samples cost far more than its later ones, and `StarvedStormTest` lost readings that it could store. The short limit now follows a refusal.

A client resends a publish after 50 ms, and the leader recognized only the copies of undecoded ones. In a simulated flood, it decoded 40% of the rows twice. It now also ignores the copies of those in a backlog.

`firings` and `expiries` cannot keep 80% at ten times their peak. Each event needs a reading, which then exceeds the site's capacity for readings too, and a skip with its outcome costs a third of a commit.
Refusing those readings would raise the figure, but a rule of low criticality would then make its table stale.

`clients` needs a socket for critical clients. The limit keeps the shared one short only if it acts before that delay reaches 25 ms.

| Mechanism | Without it | Verdict |
|---|---|---|
| The restart budget | One row at 2, 10 and 100 times its capacity has 100, 102 and 97%, against 100, 105 and 100%. A restart locks its reads, so the lock queue bounds it | Deleted. A class that is shed does not restart |
| The exemption of rare rules | Not measured. A rule's own waiters are fair among rules, but a firing for another site has none, and the shared clock would skip it behind any storm | Kept |

### On a quiet machine

One run at 9ca6e28, which lacks the timeout's report and the last change of expiry skips, passed 22 of 30 steps. `docs/performance.md` has its misses. `storm` passed, with 100% of the top class and a p99 of 26.8 ms.
The other peaks a second were: `clients` 248,000, `calls` 111,000, `votes` 38,000, `reads` 19,600, `programs` 428, `statements` 9,600, `row` and `lock` 21, `log` 3,300, `link` 993 and `subscribers` 89,000.

**Wrong guess:** the loaded host's shares would hold. Its peaks were up to half as high, which flattered them: `firings` at twice its peak has 54%, not 107%.

`readings` and `sensors` are unexplained. In a lasting overload the backlog is limited to 7.5 ms, so it collapses fewer samples than at the peak. Two alternating runs with 25 ms could not tell, under up to 6 cores of steal.
The late outcomes of `firings` probably come from the onset: before the first refusal, a backlog grows for half of `valid_for`, and takes three times as long to store.
