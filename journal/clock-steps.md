# Clock steps

## Problem

The horizon that fences client ids followed site time and never fell. After a site's three clocks were 8 hours ahead
for 1 s, it accepted no client write for 8 hours, and a restart did not help because the horizon is logged. A leap
second did the same for about 1 s. Reading the code showed that the horizon was one of six values with that defect:

| Value | After a backward step |
|---|---|
| The horizon | Fences every new id |
| A stored reading's sample time | Shadows later samples, and stays fresh for the size of the step |
| Deadlines of open transactions and pending firings | Come late, so the client reports `outcome_unknown` and an action outlives its reading |
| An episode's last firing | Suspends timer and interval rules |
| A hold-off's end | Suspends a protection rule |
| The hybrid clock | Ticks by one, so a remote snapshot misses everything since the last heartbeat |

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Smear a small step over 100 s | An 8-hour step needs a second mechanism. Sensors and actuators step, so every sample and deadline would need a conversion meanwhile. |
| Run the whole engine on a time that never falls | One site's error would move every site forward for good, and each time that a user sees would need a conversion. |
| Bind ids to a leader term, and start a new term at a step | Twelve simultaneous elections at a leap second, and inherited firings still have the old deadlines. |
| Expire all readings at a step | A sensor that reports every 10 minutes would be missing for that long after a leap second. |
| Subtract forward steps from the offset too | A suspended machine looks like a forward step, and its readings would come back fresh. |

## Choice

Each site logs the sum of its backward steps. Site time plus that offset, steady time, replaces site time in the ids,
the horizon, stored expiries and episodes. A firing records the offset that its times refer to. The fence keeps its
rule, a value that only grows compared with a constant in the id, and `spec/commit.pml` lets the horizon pass an id at
any moment. So the model did not change, and a wrong offset can cost availability but cannot repeat a transaction.

Timestamps get their own offset, because all sites must share it. Sending it in heartbeats would run away while one site
is wrong: each side adds the other's lead. Each site instead rounds the lead that it observes to a multiple of 500 ms.
Sites whose clocks agree arrive at the same multiple with no new message or record.

## What failed

- With all clocks stepping within 0 to 50 ms, one to four of four leaders handed over, because each briefly disagreed
  with the median. That aborted interactive transactions. A leader now waits 100 ms.
- Ordering samples by steady time alone would accept a sample twice if it is published again after a step, so the time
  columns are compared too for one `valid_for`. The simulator then found the same defect without a step (seeds 432 and
  532 of 1,500): each replica measures a step slightly differently, and a new leader's offset was microseconds larger.
  A new leader now keeps the logged offset unless its own is larger by a whole step.
- A site that was down during the correction resumed steady time at its last log entry, and so lost its downtime.
  `get_outcome` then reported ids from that period as in progress for as long (seed 13873 of 8,800). The next leader now
  adds a margin. It cannot measure the downtime, so a longer one than the margin still has that effect.

## Hold-offs, unobserved steps and the event log

| Defect | Choice | Rejected, and not built |
|---|---|---|
| A hold-off that started over 2 s in the future was ignored, so a 10 s step left a gap of 8 s | The storing site stamps the row with the steady time of its log entry. A reader moves the end by the difference to `started_at`. Forward steps cancel backward ones, since a step and its correction otherwise ended every hold-off (seed 9210186 of `protection_schemes`). | The firing's step offset in the row: sites that share a hold-off have different offsets. Commit timestamps: one site's forward step would end every site's hold-offs. |
| A client knew a steady time 8 hours ahead that the only replica never logged, so `get_outcome` said `in_progress` for 8 hours | `get_outcome` logs an owner without a name for an id with an implausible deadline, and then reports `no_effect`. | Raising the offset to the id: a mistyped id would expire all readings. Logging an outcome: its eviction would turn every `no_effect` into `not_retained` for 8 hours. |
| A forward step evicted events for good | Each entry logs an eviction time, which follows site time at no more than twice the monotonic rate. | Subtracting measured steps: a replica that starts with a wrong clock measures none. |
| A script that was submitted within 50 ms after a forward step failed with `deadline_missed` (seed 9101046) | The client submits it once more after 100 ms, with the same change id and the same monotonic deadline. | A relative timeout in the request: a delayed copy could apply after the client has given up. |

At first a forward step aged a hold-off while it lasted, because it cannot be distinguished from a suspension, and `P4.hold_off`
stopped at the first step. But counting a suspension as no time only delays a firing by what the hold-off had left, with a
recorded `held_off`, while ageing acts twice. The check now exempts only a forward step while all replicas of the storing site
are down (seed 52004247): not counting a downtime would prolong hold-offs with correct clocks. On seeds 52,000,001 to 52,002,500 of `protection_schemes`:

| Engine | Failures of `P4.hold_off` |
|---|---|
| Forward steps age a hold-off | 17 |
| A hold-off from near a step counts from its log entry. A new leader logs the forward steps that only it saw, and its estimate's margin. | 1: a correction of the rule's site by 50 ms moved an open firing's hold-off, which another site stores |
| A backward step of up to 2 s does not move the hold-off of an open firing either | 0 |

In seed 53002279, a partitioned follower missed a logged backward step and its correction, and was then elected. A replica that was
running now infers that correction from the offset that it has to adopt.

## Ids that are ahead by a plausible time

Five of 100,008 seeds failed `P2.resolved_after_repair` at cfc44ce. The guess was a step that no replica saw. In all five, a
leader had seen the step and announced its steady time to the client, but a power loss came before the log had it.

| Seeds | The next leader's steady time was earlier by | Why the entry was lost |
|---|---|---|
| 43019202, 43060550, 43098479 | 1 s, a forward step | Slow disks |
| 43015426, 43043923 | 1.4 s and 1 s, which a new leader had added to the offset | The power failed within 1 ms of the announcement |

The client's ids from that period look like those of transactions with a longer timeout, so the site had to wait for the horizon.
Only the client knows that it has finished with them. It now says so in `get_outcome`, and the site fences the id.
Seed 43098479 still failed, because its ids had a logged owner but no outcome. A fence now replaces the asking role as the owner.

| Rejected, and not built | Why |
|---|---|
| Announce only a logged steady time | It leaves the steps that no replica sees (seed 9301390). |
| Fence every unknown id | An operator's lookup would end another client's transaction whose request is being sent again. |

## Readings after an unseen step

A step back by 3 s during a downtime of 3.5 s leaves no trace: the clocks are not behind the log. A reading with a `valid_for` of 3 s
was then used at an age of 4 s. A new leader that has not run since it agreed with an earlier one now starts its term with a record that
expires all readings. The cost is that every restart of a whole site does so, also with correct clocks.

| Rejected, and not built | Why |
|---|---|
| Expire only if the clocks are behind the log | A leap second is shorter than any real downtime, so it never shows. |
| Ask the other sites for their steps | They can be down too, or have stepped differently. |
| Raise the step offset by the longest `valid_for` | It also ends hold-offs and open client ids, and fires the expiry rule of every sensor at once. |

## A duplicate that replaced itself

A stored sample far in the future can be replaced by an earlier one, and that rule also let its own duplicate through. After two
backward steps the duplicate carried a larger offset, so the reading became 1 s younger (seed 52002926 of `protection_schemes`,
`P3.one_reading_version`). A sample with the stored timestamp is now ignored in that case too.
In seed 53001754, the duplicate of an older sample did the same. So only a sample that is not in the future itself replaces a later one.

## A delay that looked like a step

In one overloaded run with heavy steal and no clock fault, a leader counted two steps, and committed a firing whose event time matched no sample.

A probe measures a peer's clock at the midpoint of its round trip, so a queue in one direction biases it by half of the wait. Probes that took longer than the
*typical* round trip were rejected, but a lasting queue raises that. After 2 s the last good measurement expired, and a biased one replaced it.
Both peers then agree, because the queue is the leader's own. With replies delayed by 40 ms, site time fell by 20 ms at once, and rose again when the delay ended:
two steps, as observed. A backward step shifts the event times of open firings (`Coordinator::rebase_transaction`), which explains the checker's report.
The run itself was not repeated; `DelayedProbeTest` reproduces the steps.

| Option | Result |
|---|---|
| Follow only the steps that a peer announces | Not built. A suspended machine's monotonic clock stops, and no one announces that. |
| Move site time only to the edge of a probe's error interval | Not built. Replicas that are 30 ms apart could then no longer outvote a clock that is wrong by 14 ms. |
| Judge a probe by the least round trip, unless it contradicts the estimate whatever its delays were | Chosen. The error under 25 s of that delay falls from 20 ms to under 0.2 ms. |
| Also limit each move that no contradiction forces to `max_clock_error` | Chosen. It covers a replica that has never had a prompt reply: its largest jump falls from 20 ms to 2 ms. |

The least round trip grows by 1 ms a second, so that a longer route is accepted in the end. A queue that delays *every* probe by 40 ms for over 38 s is therefore taken for
a route, and site time then drifts by half of it. A real step during a delay is followed as before, with the delay's error.

## Special cases and constants

The manual states the rules. These are their special cases and constants, as built.

### Steady time

A site's **step offset** is the sum of its backward steps, and its **steady time** is site time plus that offset. Steady
time never steps back. The log stores the offset, and every replica also measures the steps, in case the leader fails
before it has logged one.

| In steady time | So that |
|---|---|
| The deadline in a client's transaction id, and the [horizon](../docs/commit-protocol.md#garbage-collection) | The fence against repeated requests never falls, and stops no new request |
| A stored reading's expiry | It expires `valid_for` after it was sampled, whatever its time column says |
| Episodes | Their intervals measure elapsed time |
| The time at which a hold-off was logged, less the forward steps | Its end moves with a step, whatever `firmdb_hold_offs.ends_at` says |

Everything that a user or another site sees is in site time, except `TransactionId::get_client_deadline()`. A published
sample carries the offset that its client knew, so it keeps its age if it arrives after a step. A read reply and a
handed-over child carry the sender's time. A receiver whose clock is behind by over 2 x `max_clock_error` shortens
their expiries by the difference, so the sites need not step together.

### Timestamps

Commit timestamps never fall, so they stay ahead of Unix time after a backward step: by 1 s after a leap second, and by
8 hours, at every site, after one site was 8 hours ahead. A site that sees a timestamp over 375 ms ahead adds a multiple
of 500 ms to its own. All sites arrive at the same multiple, so [real-time order](../docs/transactions.md#isolation) holds
within the clock error again after at most 375 ms plus a heartbeat for each hop.

### A site whose clock is behind

A publication carries its publisher's wall clock. If that is ahead of site time by over 2 x `max_clock_error` + 10 ms, and most
neighbors are ahead by as much, the site's clock is outvoted. A site that hears fewer than two neighbors also needs its own clock before its last
backward step as a witness, unless their last reports showed that the step was a correction. That witness counts until the site has passed the time of
that step by `valid_for`, or without a limit if the cluster has no other site.

| A sample | Its age is measured by |
|---|---|
| Is stamped in the site's future | The witnesses' clock. So correct sensors keep firing their rules. |
| Arrives within 5 s of evidence that sensors share the site's clock: one stepped back within 5 s of the site, or one that was judged by the site's clock has continued within 2 x `valid_for` | The site's clock |
| Arrives over 5 s after the step at a site that hears no neighbor | The site's clock. So a publisher that has missed a correction stops no rule. |
| Any other | The witnesses' clock. If it is fresh only by the site's, it is rejected with an error that names the lag. |

A client that has called `get_site_time`, or has written readings through SQL, is no witness, because its samples may have site time.
Correct the clock soon: after a gap in their samples, sensors that share it are rejected, or their readings expire early by the lag.

### Restart of a site

While all replicas of a site are down, its clocks can step back unseen, and the downtime then looks shorter than it was. So a replica
that is elected before it has followed a leader since its start **expires the site's readings**, whatever their `valid_for`:

- A transaction gets `stale_reading` until the sensor's next sample, or until the same one is published again. Expiry rules still fire after `valid_for`.
- A pending firing that depends on a reading aborts with `stale_reading`, as does its contingency. Unless its rule repeats at an interval, that publication fires it again.

A failover or a rolling restart expires nothing, unless the site has one replica or the log has a forward step that the new leader
has not measured: it may have been paused until after the correction. If the new leader's time is behind its log, it takes
twice the difference, and at most 60 s more, as the step.

### Limits

A reading can outlive `valid_for` by as much as its site's clock is behind its sensor's, if it arrives at least that late and
[no two witnesses](../docs/clocks.md#a-site-whose-clock-is-behind) outvote the site, or other sensors share the site's clock. That includes a sample from before a
leap second that its application publishes after it. Such a sample equals a new one of a sensor that shares the site's clock, which must fire its rules.
For the same reason it replaces a newer sample that is stamped over 250 ms in the site's future, until the sensor's next one.

A restarted site learns of a forward step of over 100 ms that it made while it was down. If its new leader's machine has
not rebooted, the monotonic clock shows the step. Otherwise the site compares its time with its neighbors', and asks for their last forward step.
If most of them were down too and made the same step, or fewer than two answer, that step ages a hold-off like a downtime.
After a backward step that no running replica sees, a hold-off lasts
longer by at most the time between two log entries. A hold-off that starts before a step, or up to 60 s after it, counts from its log
entry instead of its event, and so lasts longer by its firing's latency plus 15 ms. At a site that has ever stepped, the same
applies to its leader's restart.

After a step that no leader logged, `get_outcome` [fences](../docs/commit-protocol.md#garbage-collection) an id and answers at once for the
client that created it. Another client can get `in_progress` for up to the size of the step, and at most 61 s.

A hold-off must have ended both at the firing's event time and by the clock of the site that stores it. So it lasts longer while that
site's clock is behind the rule's site's.

While a sensor's clock differs from its site's, and the site is not outvoted, its samples are ignored as expired or
rejected as being in the future.

## A failover soon after a restart

Seed 7300277 failed `P3.one_reading_version`. A site restarted, its clocks stepped back before its first election, and that leader failed 350 ms later. The successor expired the site's readings, so a resent sample was stored again and got a second version.
No answer was wrong, but a failover should expire nothing. A restarted follower adopted the logged offset only once, at the term's first entry, and the leader logged the step that it had inferred in its second. The follower then waited 500 ms, as for a step
that it might still measure. It now adopts the logged offset until its steady time has once agreed with a leader's.
