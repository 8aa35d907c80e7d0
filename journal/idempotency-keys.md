# Retries: idempotency keys instead of inference

## The problem

Under `until_committed`, a rule's transaction could write and trigger a child, as in "debit the reserve, then shed". If the child failed, a *recheck* ran the
parent again on restored rows, and a data-flow analysis chose for each argument between the committed and the present value. That was 3,542 lines of `src/txn`, and
a plan of up to 256 KiB in each episode.

It did not converge. About 90 fault scripts were about retries, each independent test added more, and 9 of the 18 deterministic known issues remained. Some
were wrong actions: a child executed a setpoint from an expired reading, and another ignored an operator's block. The cause is not a missing case. These two
parents have the same code, and need opposite treatment:

    INSERT INTO shed_order VALUES (0, excess - 100);   -- an amount: the smaller one is safe
    INSERT INTO setpoint   VALUES (0, output - 100);   -- a setpoint: only the present one is safe

## Options

| Option | For | Against |
|---|---|---|
| Add cases to the inference | No schema changes | It cannot tell the two statements above apart |
| Repeat the committed call | Simple | It acts on an expired reading, which the freshness promise forbids |
| Never retry a child | Simple | One lost packet loses a trip, although the overload lasts |
| Annotate each argument | Exact | It keeps the recheck, the former rows and the plan, and a wrong annotation is a wrong action |
| **A new firing, with a key for each child** | No value is reused, so none can be stale | A parent that debits cannot be retried, and DDL must say so |

No example or benchmark schema has a shape that the last option rejects. One rule of the audit had, and now writes its own receipts to a log.

## What was built

`state/episode_progress` is the whole state machine, `txn/child_keys` derives the keys, `program/retry_shape` has the two syntactic tests, and
`rules/failure_reporter` logs the reports. These decisions were not in the first design:

| Question | Decision | Why |
|---|---|---|
| A key's result is unknown, and the next sample selects another | The other waits | The unknown one may be the first write. Starting both opens two feeders where one was meant. The table of failed actions shows the wait |
| The episode ends while a retry is running | Its keys stay until every member has a result | Reporting at the end would announce an abandoned trip that commits 10 ms later. An unknown key also stays listed |
| Who makes a report | The applier queues the failure, and the leader logs the report | Only the leader has the catalog for the names. Without the replicated queue, a failover between the two loses the report. If the applier wrote the outcome, replicas that migrated different checkpoints would have different streams |
| A failed key that the next firing omits, before any write | It stays, up to 64 of them | It may return at the next sample, so a report would be premature. Keys with amounts would grow without the bound |
| A root at another home | It reports only its own firing, and the source merges that | The former copy of the episode needed a three-way merge |
| The rule's contingency made the first write | Retries run only the contingency | The action would trigger other keys, so none would start, and it could write on top of its own backup |
| The parent writes a table whose rule triggers | Rejected like a direct trigger | Otherwise "store an order, and a rule trips" would stop retrying without any error. An audit rule needs `coupling => 'immediate'` |
| `INSERT` with `ON CONFLICT` or `RETURNING` | Not plain | Both tell the procedure something about the table |
| Rule warnings in `firmdb status` | Printed, with the exit code unchanged | A rolling restart that waits for health would never end on a stored rule |
| Episodes of formats 2 to 4 | Positions become keys that no new child has | A position cannot be mapped to a key without the old arguments. So an episode that may have written starts nothing, and reports its failures |

An independent test then found six defects, which are fixed, each with a case in `tests/engine/retry_test.cpp`:

| Defect | Cause |
|---|---|
| A rule without a condition never acted again after its contingency had written | Its probes ran the contingency too, which always would write |
| An outage ended a lasting episode, and the next one acted again | A probe's failed child whose key was outside the set counted as one that has not written, even if its procedure had |
| A retry's contingency repeated the work of a child | It was removed only after a write of the rule's own transaction |
| A retry acted on an amount that a `CHECK` refuses | The skipped `INSERT` was not validated |
| A failed key had no report if its last retry was held off | `held_off` never needed a report. It does now if another key has written |
| `DROP TABLE` lost a report, and `DROP RULE` delayed it until a sample | Only samples ended episodes |

One finding was older than the keys: [a failed probe](#a-probe-whose-child-fails).

**What remains open.** A key includes its `site`, so a substitute at another `site` does not start. A key that a replaced procedure can no longer produce is not retried.
Both are listed, and reported when the episode ends. Several failed descendants of one key share one report. Several calls without a key whose `bigint`, text or time arguments change with each sample are accepted. After the first write no later call has
the failed key, so that child is listed, and reported when the episode ends, but is not retried. Rejecting every integer parameter would reject `open_feeder(id)`.

## Episodes in a backup

A restore used to start without episodes, so a rule acted again on an overload that the restored rows had already answered. A backup now has every episode that has had an effect.

| Question | Decision | Why |
|---|---|---|
| Episodes have no versions, so they cannot be read at the snapshot | They are read after the rows, and only those that had started by the snapshot are kept | By then each home has logged the outcomes of the snapshot's commits. A retry that committed after the snapshot counts as written: it did act on the grid |
| Rules get new ids | The restore loads the episodes first, with the ids that the rules are about to get | A sample could fire a rule as soon as it exists |
| A backup has no readings, so nothing tells how long a sensor was silent | The episode ends unless its sensor reports within 60 s of the restore | That is the limit for any episode, and the downtime of a site has never counted as silence |

## Evidence

`tests/engine/unretryable_rule_test.cpp` has the parents of the deleted scripts as rows, on one schema. Scripts that differed only in what the inference made of them share a row.
The simulator's `retries` variant checks the five rules from samples and outcomes alone.
Its checks detect all seven of its mutations in `sim/mutations/retries.toml`, six at seed 5 and one at seed 98; unit tests detect the other two. Its rules have conditions, and
neither a contingency of their own, a hold-off nor DDL, which is why it missed the six defects above.

Of 3,324 new seeds from 10001, none violated a retry rule. Eight failed `P2.notice_in_time` (10668, 11593, 12112, 12125, 12260, 12508, 12627 and 13151): the notice of an
overdue handoff was 0.5 to 83 ms late. The variant gives many children a `site`, so it exercises `OverdueHandoffMonitor`, which the keys did not change.
The causes and the fix are in [bugs/handoff_notice_late.md](bugs/handoff_notice_late.md).

| Measured | Before | After |
|---|---|---|
| A sensor's first `once` episode, by `firmdb_episode_memory_bytes` | 745 bytes | 695 |
| Each of 16 further ones | 562 bytes | 425 |
| One more action of `capacity.toml`, by `measure_cost.py --instructions` with 10,000 sensors | 146,800 instructions, 750 log bytes | 146,400 and 739 |

The episodes of a burst are admitted before they have keys. In `memory_episode_keys_exhaust_memory` they took 149 MiB of a budget of 64, until a check with several
children had to fit the budget at its commit. They now take 34 MiB. A check at another home has no such test; with the same load it took 40 MiB in one run.

## 20,000 seeds

`firmdb-sim --variant retries --seeds 2000001..2020000` at a385aa19 broke none of the five rules and no safety check. 30 seeds failed a timing check: `P2.notice_in_time`, whose fix came later
(`bugs/handoff_notice_late.md`), or, twice, `P2.locks_released`, which was not traced.

## A probe whose child fails

A check that selects a second stage while the overload lasts, and one that clears an alarm after it, have the same shape and the same history. They differ only in whether the failed child would have written.

At first the episode ended, which repeated an action, and these were rejected:

| Option | Why it was not built |
|---|---|
| Such a probe ends nothing | The alarm's rule then misses every later overload while an unrelated site is down |
| The episode ends when the check no longer selects a written procedure | It is independent of faults, but a load that moves between two stages then sheds again without any fault |
| A child that writes unconditionally counts as a write | It is an inference again, and `UPDATE ... AND is_closed` defeats it |
| `CREATE RULE` rejects a rule without a condition whose check selects between procedures | It is the only option with no wrong action, and it breaks documented programs such as the alarm's. It is the one to take if the case must go |

The first option was then built after all, with a report. No history separates the two programs: a second stage that fails before the first one has written looks exactly like the alarm.
So one of them must lose, and a reported miss can be acted on, while a second shedding cannot be taken back.

| Question | Decision | Why |
|---|---|---|
| Which failed children are still ignored | Those whose key is failed, running or unknown in the episode | The firing that wrote had triggered them too, so the check has selected nothing new, and their failure is listed and reported. Ignoring none would let one lost site stop a rule with a check for each site everywhere |
| A sibling that had nothing to do, and fails now | It keeps the episode open | It may be a second stage that tests the load itself |
| When to report | At the first of consecutive failures, and at the next probe that would write | The first warns before a miss. The second marks the sample that may have been one |
| Where that state lives | At the leader | A new leader repeats the first report, which is harmless, and no format changes |
| The reason | `retry_abandoned` | Existing alerts for failed actions then cover it |

One case remains, and docs/rules.md names it: two stages that are both always triggered, each with its own band of the load, while the second one fails from the episode's first firing on. That is the same
program and history as a check for each site with one site lost. The first stage acts again when the load returns to its band, and the second one's failure is reported.
A run on processes confirmed that (`rules_banded_stages_repeat_action`). With a condition or a hold-off, the same run acted once.
