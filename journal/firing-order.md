# The order of a sensor's firings

## Problem

Samples were stored in order, but their firings were scheduled by criticality. With a reset rule at 8 and
an arm rule at 15, the samples 850 and 1,100 in one request left 50 of 50 sensors reset. A check that
triggers its write as a child loses the same way at equal criticality.

## Options

These were compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| Each row remembers the event time of its last writer, and drops older writes | Orders only writes to one row, and a dropped increment is a wrong result. |
| The later firing always aborts the earlier | Loses the reset between two dips. |
| Run at once, but propose commit after the earlier ones | Pipelines a rule that repeats. But the later firing's intents block the earlier one, and its reads are stale. |
| Start after the earlier ones and their descendants have outcomes | Chosen. |

The price is that one sensor commits at most one firing for each action latency.

## Failover without new stored fields

Every firing of a sensor, and every descendant, carries the `EpisodeLink` that `until_committed` already
had, so the pending firings in the replicated state name their sensors. A new leader rebuilds the queues
from them: families with a descendant first, then roots by id. Lent criticality and the timeouts are not
replicated, because the waiting firing imposes them again.

A child with another home stays in its source's state until that home reports that its descendants have
ended. Asking only when a later firing arrives would save that message, but a new leader would not know whom
to ask. The handoff's own retransmission carries the lent criticality and the abort. The report carries the
clock; without it, the later firing could read at a snapshot before the child's write.

## Cost of a firing that does not wait

One hash insert and erase for the root, two lookups for each descendant, and the link in each logged
firing. A handoff costs one more message and no more records. None of this was timed.

## When to stop waiting

The time that a firing needs is unknown before it runs, and `min_deadline` includes earlier waits, so
using it would feed back. The limits are fixed shares instead: abort the earlier ones after a third of the
time left, as for a held firing, and start anyway after 60%.

Aborting unconditionally starves in two ways. A rule that repeats faster than it commits builds a queue in
which each firing starts at its limit and is aborted one sample later, so none commits. And a monitor
that fires on every sample aborts each attempt of a slower trip. So a firing whose episode is still open
is protected from less critical firings and from most equally critical repeats, which are refused instead.

## Special cases as built

| While a firing waits | |
|---|---|
| At once | The earlier ones are scheduled at its criticality, if that is higher; one whose votes are overdue restarts for that. A sample that an `until_committed` rule skips raises that rule's open firing in the same way, also to what the rule's procedure would give a child for that sample, which a probe finds. Their outcomes and `current_criticality()` keep their own. |
| After 33% of the time that it had left | It aborts those that have not proposed commit, and their contingencies, with `superseded`. |
| After 60%, or as soon as all that remain are at unreachable sites, or undecided 20 ms after their deadlines | It starts anyway. Its outcome has a message that says so, unless it fails with another, and `firmdb_unordered_firings_total` counts it. |

A firing that starts anyway, and each of its descendants, raises a [fence](../docs/commit-protocol.md#fences) at its sensor's site, at its home, and at every site that it reads or writes.
For two minutes those sites refuse the writes of the superseded firings and their descendants, which abort with `superseded`. So they cannot overwrite it, even if their homes never hear from the sensor's site.
One that already has such a site's vote either aborts or commits before the later firing. The later one commits without waiting for it, unless it reads or guards a value
that depends on that outcome. As behind any undecided write, the row and its change stream follow once the outcome is known.

A firing whose result is overdue delays no other, but is superseded and fenced by the same rules. A retry under `until_committed` spares the overdue firings of its own episode.

The time is that of the rule's own deadline, so give a rule a `deadline` close to its children's.

A firing does not abort an earlier one whose episode is still open if that, or a descendant at any site, is more critical. A repeat never aborts a more critical one, except that of a `once` rule for that rule's ended episodes. Nor does a
repeat abort an equally critical one of another rule, or one of its own rule that started while it waited.
It is refused with `deadline_missed` after the 60% instead. So a rule that repeats faster than its action
commits loses some firings, and the others take effect in order. A sensor has at most 256 open firings;
beyond that, the least critical waiting one is refused with `overload`. A firing with another home reports either refusal as `superseded`.

## Repeats that matter

The rules above took a repeat for a firing that says nothing new, and a first firing for one that contradicts everything before it. Neither holds: a check's trip is a repeat, and noise produces first firings.
`tests/engine/rule_pair_test.cpp` enumerates six trips, nine other rules and a failover, and 61 of those 108 cases failed. docs/rules.md has the present table, and these entries have the reasons:
[a noisy alarm](bugs/rules_noisy_alarm_supersedes_trip.md), [a copying rule](bugs/rules_repeating_rule_starves_trip_check.md), [an unreachable reclosure](bugs/rules_old_reset_overwrites_checked_trip.md) and
[a rule's own queue](bugs/rules_interval_rule_supersedes_itself.md).
