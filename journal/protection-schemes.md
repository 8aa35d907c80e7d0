# Timers, latches and hold-offs in rules

## Problem

A definite-time element, a rate of change, hysteresis and a corridor each needed a state table and a rule that fired on
every sample to maintain it. A signal that chattered around a threshold fired 30 times. The options below were compared by
argument and by `tests/engine/{sample_history,hold_off,shadow}_test.cpp`, unless they have figures.

## State of one sensor

| Question | Chosen | Rejected |
|---|---|---|
| Where the pickup timer is | An episode of the kind `kPending`, logged with the sample that starts it | The leader's memory: a failover in a dip would restart the timer. A wall-clock timer: it fires on a silent sensor, and a burst has no duration. |
| Where `OLD` comes from | The row's previous version, which exists while the sample is stored | A copy in each stored row, which doubles the log for every sensor of the table |
| What interrupts a delay | The previous version has a NaN, or has expired by the site's clock | Only a gap in sensor time. After an outage, a healthy sample can be ignored as expired while its successor is stored, and the gap is then short. |
| Whether the band of `reset_when` keeps the timer running | No | As in a relay, yes. But the rule fires only at a sample that satisfies its condition, so one such sample an hour later would trip at once. |

The retry of the newest sample needs `OLD` later, and a snapshot has only latest versions. So its episode stores
[the skipped sample](bugs/rules_skipped_sample_loses_old.md).

The backlog replaced any sample that matched no rule by the next such sample. With hysteresis, 899 and 950 both match
nothing, but only one re-arms. A sample now counts as affecting a rule unless its condition is false and `reset_when` is
true, and such samples are never replaced. The row's quiet range is the intersection of the two, so a normal sample still
evaluates nothing. A rule with `OLD` cannot be evaluated on arrival, and counts as affected outside its quiet range.

## Hold-off

| Option | Verdict |
|---|---|
| A timer in each site's episodes | Three sites shed three times. |
| The check claims the hold-off | It then reads sensors and writes, so it has to fit between two samples of three feeds. And a failed action leaves the hold-off running. |
| A guard on an intent, without a read | Saves the validation, but "it has ended, or it is mine" is not a linear inequality, so the children of one check would hold off each other. |
| One hold-off for each child position | No conflicts among children, but two rules or two branches of a check would not exclude each other. |
| The first writer on each path reads and writes one row, which names its owner | Chosen. The commit protocol needs no change. |

The row's site is explicit. A hash of the group would make protection depend on an unrelated site. The first site that the
action writes differs between firings that choose different feeders, and both would shed.

A firing that is held off does not satisfy its episode. Otherwise an overload that starts in a hold-off and outlasts it is
never acted on. With that, the sensors that lost would act again after the hold-off, but the winner would not until a probe
found the overload gone: three sheds, and then none. So a rule without a condition ends a satisfied episode at once.

## Shadow mode

A committed outcome with a marker would make an existing subscriber act on it. The transaction commits internally, so that
its children and its episode behave as live ones, and the state machine records it as aborted with `shadow`.

Dropping the writes was not enough to make a trial harmless. It could affect live work in four more ways, each of which has a test:

- Its exact reads took exclusive locks.
- Its snapshot reads preempted less critical writers.
- Its firings superseded the live firings of the same sensor.
- An episode that it had satisfied kept the rule from acting after it went live.
