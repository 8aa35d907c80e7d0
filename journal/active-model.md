# Coupling, criticality and the data deadline

## Problem

The rule model has four defaults that were chosen by argument: parallel coupling, criticality derived
from the reading, a run queue ordered by criticality and then deadline, and the data deadline. Each
comparison below changes one of them on the same traces.

```sh
experiments/policies/run.py /var/tmp/policies --comparisons coupling priority data_deadline
```

[intents.md](intents.md#method) describes the simulated burst and the columns. Latencies cover on-time
commits only. A scenario such as "10 us" raises the simulated CPU time of a unit of work from 1 us, so
that the burst overloads the three hot sites. The figures are for seeds 1 to 3, from commit 7489c10;
those for criticality and scheduling are from 91e1813.

## Coupling

| Scenario | Variant | Emergency % | Severe % | Major % | Minor % | All % | Guard failures % | p50 ms | p99 ms | Restarts |
|---|---|---|---|---|---|---|---|---|---|---|
| Reference | parallel | 100 | 100 | 100 | 100 | 100 | 0.00 | 25.1 | 30.9 (30.8-30.9) | 0 |
|  | sequential | 100 | 100 | 100 | 100 | 100 | 0.00 | 26.0 | 31.8 (31.8-31.9) | 0 |
|  | immediate | 98.03 (97.25-98.83) | 97.20 | 96.15 | 91.84 | 94.78 (93.09-95.78) | 0.00 | 35.1 | 214.3 (206.9-224.4) | 3,285 |
|  | deferred | 98.93 (98.68-99.12) | 99.09 | 99.77 | 99.89 | 99.60 (99.32-99.80) | 0.00 | 34.3 | 108.1 (103.1-118.0) | 1,122 |
| Tight guards, Zipf 0.99 | parallel | 94.30 (93.65-95.21) | 92.90 | 92.35 | 91.67 | 92.37 (92.10-92.86) | 7.38 | 25.4 | 97.6 (86.8-103.9) | 1,715 |
|  | sequential | 94.33 (93.65-95.52) | 92.88 | 92.20 | 91.58 | 92.29 (91.98-92.79) | 7.47 | 26.4 | 95.5 (89.6-100.5) | 1,999 |
|  | immediate | 75.89 (69.09-87.79) | 38.61 | 24.33 | 14.31 | 28.19 (26.06-31.33) | 0.04 | 45.6 | 243.8 (225.5-258.4) | 14,930 |
|  | deferred | 84.09 (77.15-90.73) | 53.46 | 41.82 | 33.13 | 44.72 (38.91-48.52) | 0.36 | 39.2 | 241.2 (229.6-249.8) | 12,082 |
| 10 us | parallel | 99.96 (99.89-100) | 99.98 | 68.78 | 16.78 | 56.88 (56.20-57.80) | 0.00 | 47.0 | 226.6 (219.6-230.3) | 1 |
|  | sequential | 99.89 (99.67-100) | 99.93 | 68.27 | 18.55 | 57.37 (57.14-57.51) | 0.00 | 51.1 | 225.9 (219.8-233.0) | 1 |
|  | immediate | 81.38 (79.98-83.71) | 84.15 | 44.09 | 11.76 | 42.47 (39.91-44.64) | 0.00 | 66.0 | 211.9 (201.1-231.7) | 1,325 |
|  | deferred | 82.52 (81.45-84.32) | 87.14 | 45.07 | 14.79 | 44.66 (41.37-46.73) | 0.00 | 65.9 | 231.0 (221.9-240.1) | 1,144 |

- **Parallel gains only 1 ms over sequential,** or 4 ms under overload, and no commits. The benchmark's
  parent writes nothing, so its commit is one local log write. A parent that writes at other sites
  should gain more; that was not measured.
- **Inline coupling costs 9 to 10 ms at p50.** The check and its actions become one transaction that
  reads and writes, so it needs the validation round, and a new sample restarts it. With hot rows at
  their bounds it commits 28 or 45% instead of 92%.
- **Immediate is worse than deferred,** although both do the same writes. Seed 1 has 4,490 preemptions
  against 7. The likely cause is the 1% of checks that roll back: an error raised after a guarded intent
  repeats the program with exact reads, which lock hot rows after a conflict. With deferred coupling
  the error precedes the intents.

Parallel stays the default, but sequential is nearly as good on this workload.

## Criticality and scheduling

"Derived criticality" is the default. "Inherited" keeps the scheduler but fires every rule at
criticality 8. EDF and FIFO set `scheduling_policy`, which also turns off the concurrency limit and most
admission by class. More than 12 leaderships mean that leaders changed.

| Scenario | Variant | Emergency % | Severe % | Major % | Minor % | All % | p50 ms | Emergency p99 ms | Leaderships |
|---|---|---|---|---|---|---|---|---|---|
| 5 us | Derived criticality | 100 | 100 | 100 | 98.30 | 99.32 (97.95-100) | 31.4 | 36.5 | 12.0 |
|  | Inherited criticality | 98.37 (95.12-100) | 98.51 | 98.11 | 98.08 | 98.20 (94.60-100) | 31.2 | 45.1 | 12.0 |
|  | EDF | 99.69 (99.41-100) | 92.95 | 92.88 | 91.09 | 92.85 (90.78-96.31) | 30.6 | 56.4 | 12.0 |
|  | FIFO | 100 | 99.98 | 100 | 100 | 100 (99.99-100) | 34.6 | 56.5 | 12.0 |
| 10 us | Derived criticality | 99.96 (99.89-100) | 99.98 | 68.78 | 16.78 | 56.88 (56.20-57.80) | 47.0 | 56.5 | 12.0 |
|  | Inherited criticality | 58.92 (52.98-63.18) | 58.61 | 58.33 | 56.98 | 57.90 (55.00-60.49) | 50.8 | 99.3 | 12.0 |
|  | EDF | 85.81 (84.11-87.37) | 49.11 | 47.02 | 46.80 | 51.19 (49.97-52.62) | 57.7 | 131.7 | 12.0 |
|  | FIFO | 67.77 (64.35-71.18) | 51.02 | 56.77 | 56.32 | 56.60 (55.61-57.22) | 81.4 | 158.7 | 12.0 |
| 15 us | Derived criticality | 85.06 (71.96-95.82) | 69.15 | 21.65 | 8.61 | 31.84 (28.98-33.79) | 63.5 | 186.6 | 15.7 |
|  | Inherited criticality | 37.11 (35.16-38.19) | 38.57 | 37.27 | 34.57 | 36.41 (33.33-39.94) | 65.0 | 130.0 | 12.0 |
|  | EDF | 66.24 (59.71-72.20) | 34.59 | 35.11 | 35.83 | 38.43 (37.05-39.58) | 104.1 | 203.6 | 12.0 |
|  | FIFO | 49.10 (46.58-50.81) | 27.30 | 29.65 | 29.65 | 31.15 (30.15-32.46) | 79.1 | 186.1 | 12.0 |

- **Only the default protects the top two classes.** At 10 us they get 99.96 and 99.98%; the best
  alternatives give 86 and 59%. It takes both the derived criticality and the scheduler. Total
  throughput is about the same, so the minor class pays: 17% instead of 47 to 57%.
- **FIFO is best at the edge of overload.** At 5 us it commits at least 99.99%, while the default
  loses 5% of the minor class on one seed. FIFO's emergency p99 is 20 ms higher.
- **In deep overload the default commits less in total** than inherited criticality or EDF (32%
  against 36 and 38%), and its emergency share falls to 72 to 96%. It alone has leader changes, 2 to 5 a
  run. On seed 1 all four are voluntary handovers. A handover only moves the load; this is unresolved.
- EDF and FIFO favor the emergency class here because a site never advertises an admission level
  that refuses it. At 7489c10, which lacks that bound, it got 55 and 49% at 10 us.

## Data deadline

`no_data_deadline.patch` still requires a reading to be fresh when it is read, but lets the check and
its actions commit after it expires. An expired commit is an action decided after the expiry of a reading
that fired its check or that the check used, as a share of the offered actions. The class columns
include expired commits. Sensors report every 200 ms.

| Scenario | Variant | Emergency % | Severe % | Major % | Minor % | All % | Expired commits % | p50 ms | p99 ms |
|---|---|---|---|---|---|---|---|---|---|
| ttl 500 ms | With | 100 | 100 | 100 | 100 | 100 | 0.00 | 25.1 | 30.9 (30.8-30.9) |
|  | Without | 100 | 100 | 100 | 100 | 100 | 0.00 | 25.1 | 30.8 (30.8-30.9) |
| ttl 250 ms | With | 100 | 99.84 | 99.79 | 99.96 | 99.89 (99.85-99.93) | 0.00 | 25.1 | 31.1 (30.9-31.2) |
|  | Without | 100 | 99.87 | 99.96 | 99.99 | 99.96 (99.93-99.98) | 0.04 | 25.1 | 31.1 (30.9-31.2) |
| ttl 210 ms | With | 67.28 (61.15-70.47) | 70.27 | 68.76 | 69.66 | 69.28 (68.42-70.18) | 0.00 | 25.2 | 48.6 (45.8-50.4) |
|  | Without | 100 | 99.82 | 99.92 | 99.93 | 99.91 (99.91-99.92) | 26.36 | 25.1 | 44.1 (42.2-47.3) |
| ttl 250 ms, 10 us | With | 90.13 (87.86-91.70) | 85.73 | 41.65 | 10.88 | 42.56 (41.87-43.21) | 0.00 | 48.9 | 202.8 (198.2-206.2) |
|  | Without | 100 | 99.82 | 67.30 | 15.78 | 55.98 (54.66-57.83) | 2.70 | 46.8 | 226.4 (222.4-232.0) |

- **With the data deadline, no run commits on an expired reading.** Without it, up to 26% of the actions
  do. At the reference ttl of 500 ms it makes no difference.
- **It loses more actions than it prevents expired commits.** At 210 ms it loses 31% to prevent 26%, in
  every class and without overload. Under overload at 250 ms it loses 13% to prevent 2.7%, and
  the emergency class falls to 90%.
- A check waits for the next sample if its own commit does not fit before the expiry, but it does not
  allow for its children's round trips. The benchmark's rules use `repeat => 'once'`, so a child that
  misses is lost. Neither the default `until_committed`, which fires again, nor a longer margin in the
  check was measured.

The data deadline stays, because it is the only variant that never acts on an expired reading. A
`valid_for` should exceed the sample period by more than the time from a check to its actions' commits.

## When an episode is satisfied

`until_committed` used to stop at the first commit. A check that read the far end of a line one sample too
early committed without doing anything, and nothing was ever shed. A rule without a condition has one
endless episode, so it fired once in a sensor's life. The options below were compared by argument and by
`tests/engine/episode_test.cpp`, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| What satisfies an episode | A committed write of the firing or any descendant | A triggered child: it can be another check that finds nothing |
| Where that is decided | In the state machine, with the outcome | A later record from the leader: a failover between the two repeats the action |
| How a write is recognized | The attempt had participants. A firing with only guards runs again with exact reads, which have none. | A flag in `AttemptRecord`, which changes a stored format |
| A child at another site | Its home reports the result from memory; an unknown one counts as a write | Replicating the result there. It would only save a retry after a failover or a lost message. |
| How a rule without a condition rearms | An unlogged probe for each sample, with its descendants | A logged firing with its writes dropped: the stream would show commits of an action that did not happen |

A new leader needs no record of probes or skipped samples. It walks the episodes once and checks each
sensor whose newest sample is later than the episode's last firing.

- Clearing `needs_retry` at each firing had the same fault one level down: a recheck that triggered nothing
  cancelled the retry of a failed child. It is now cleared only when a root writes or triggers.
- The leader's view of unapplied episode records copied a whole row. With a second rule that fired on every
  sample, the copy was renewed before it expired, and never saw the first rule's outcomes. It now holds
  one entry for each rule.

## Episodes and remote children as built

An **episode** lasts while a rule's condition holds for one row. A sample's expiry does not end it, unless the reading
then stays expired for over 60 s. That needs a condition on the sample and `once` or `until_committed`, and counts from the leader's start
or the last clock step at the earliest. Replacing a rule by one on the other event ends its episodes too.
The episode of an expiry rule ends with the next sample. Until then, the expiry event recurs every
`valid_for`, or more often, down to 10 ms, if an expiry rule of the table has a shorter interval, within a [share of the site](../docs/overload.md#storms-of-firings). It counts as a sample below,
but does not fire a rule whose previous firing still [waits](../docs/rules.md#order-of-a-sensors-firings).
So an expiry rule that only reports through the outcome stream and writes nothing needs `repeat => 'once'`.

| `repeat` | During an episode the rule fires |
|---|---|
| `'once'` | Once. If that firing or a descendant fails because a [restart of a site](../docs/clocks.md#restart-of-a-site) has expired its reading, and none of them has written, the next sample fires again, or the same one when it is published again |
| `'until_committed'` (default) | At each sample until the episode is satisfied, one firing at a time |
| An interval | At the first sample that is at least that long after the previous firing |

With `until_committed`, an episode is **satisfied** once a firing or one of its descendants has committed a
write, and no child needs a [retry](../docs/rules.md#retries). So a check that finds nothing to do runs again, as does an `UPDATE` of a missing row.
Samples that arrive while a firing or a descendant runs do not fire; if the episode is
unsatisfied when the last of them ends, the newest sample fires at once. The running siblings of a failed child are scheduled at its criticality.

**Rules without a condition.** No sample can end the episode of a rule that has no `WHERE`, or one that
names only key columns. Under `until_committed`, such a rule's check decides instead. Once the episode has
written, each sample runs the check and its descendants as a **probe**, which has no effect and no outcome.
The episode ends when a probe would write nothing. One that fails ends nothing, unless only children fail that have not written in the episode. One with a new [key](../docs/rules.md#retries) counts as written if its procedure has.
If the result of one of those is unknown, the action and the other children can act on the next overload, and only that child waits for its result. So a check that sums
several lines acts once on each overload, for each sensor that the rule covers, unless they share a
[hold-off](../docs/protection-schemes.md#hold-off). With `'once'`, such a rule
fires only for a sensor's first sample.

A parent's commit record contains its children, so a new leader resumes them and none runs twice. A
child with `site => n` is handed to that site after the parent commits, and its outcome appears in that
site's stream. If the parent does not write at that site and finds it unreachable, the child runs at the parent's home.
So does a child with less than 100 ms left whose site has missed its heartbeats for 25 ms, and one whose criticality a
[narrow link](../docs/overload.md#lossy-and-narrow-links) cannot carry promptly. Otherwise other sites relay the handoff around a cut link.
Wherever the child runs, `current_site()` is `n` in it and in its contingency, and `n` is the default site of its own children.

If no handoff has arrived by the child's control point, as in a cluster split in two, its site refuses it and its contingency
with `site_unreachable` and a message that starts with `no handoff`. Neither runs afterwards. That site may not know
the parent's outcome, so **such a refusal does not show that the parent committed**, and a parent that ran again has a
child with another id too. The site knows of the child only if the parent writes there.
For any other child, and for a rule whose action has another `site` than its sensor, the site that fired it reports `outcome_unknown` with
`site_unreachable` on its own stream by the deadline + 20 ms. The child may have committed at its site. Its outcome appears only in
that site's stream, after the repair if the handoff was lost. A failover of the firing site near the deadline can cause this report too.

A child that is already past its control point is refused in the log entry that commits its parent.
