# Protection with a site lost

## Queries that skip a site

A two-out-of-three vote read all three sites, so the loss of one refused every check.

| Where to opt in | Verdict |
|---|---|
| A transaction or procedure option | Not built: it would also hide the loss from reads that need their rows. |
| Widening `is_fresh` | Not built: it changes released programs, and does not apply to durable tables. |
| A condition on one table, `is_reachable(site)` | Chosen. |

A run is a pure function that is repeated when rows arrive. The skipped sites became one more input, which the read
planner filters by. Joins, subqueries and updates needed no code of their own.

| When to skip | Verdict |
|---|---|
| When the router finds the site silent | Not enough: that takes 100 ms and two round trips, a whole deadline. |
| After a fixed time | Not built: a short one skips a site in failover although the query has seconds left. |
| As soon as the result is certain | Not built: the interpreter would have to reason about monotonic conditions. |
| After a quarter of the time left | Chosen. The fraction was not tuned; it leaves time for one restart. |

A timeout on reads alone leaves a gap: a transaction that reads and writes also waits for the site's vote and validation.
The same timeout covers those rounds and restarts the transaction. In simulated time with 10 ms round trips, the test moves the loss across
the commit in steps of 3 ms. Shedding takes 42 ms if the site is known to be silent, 62 ms after a read timeout, 77 ms after a
vote timeout and 85 ms after a validation timeout.

Stored outcomes of format 2 keep their bytes, so the list of sites is a last field that the decoder lets an outcome omit.

## Disarming

`DISABLE RULE` is a catalog change, which only site 0 orders.

| Option | Verdict |
|---|---|
| Move the catalog's leadership by consensus among sites | Not built: a second election protocol, and a minority could still not disarm its own rules. |
| A transaction that writes a row at every reachable site | Not built: limited to 1,024 sites, and the lost site still needs a repair path. |
| A new client request | Not built: it would repeat the deadline, retransmission and outcome handling of transactions in every client. |
| A last-writer-wins register for each rule, set by a transaction's commit and exchanged between sites | Chosen. |

The commit dates the change above the one that its site has stored. So a dispatcher can always override what the site shows,
even a change from a clock that runs ahead. Each site numbers the changes that it adopts, and a heartbeat carries
the last number: one byte while nobody uses the feature. A digest would show that two sites differ, but not in what.

Two limits are deliberate. The answer does not wait for other sites, because a new leader repeats it from the log without
knowing who has confirmed; a query shows each site's state instead. A returning site does not wait for news before it fires, because it cannot tell
an outage of its own from a partition, in which it must protect itself.

The entry of a dropped rule stays, about 200 bytes at each replica.

## DDL that took effect after its failure

A stopped site 0 found the request in its socket buffer when it resumed. The request now has a deadline. Reading that path showed
three more ways to report an error for a script that is applied: the privilege test came before the test for an applied
script, a denial was not remembered, and the client accepted an old term's error after it had sent the script to a new term.

## Skipping as built

| The site | Is skipped |
|---|---|
| Has been silent for 100 ms and two round trips | At once, until its heartbeats resume |
| Does not answer a read, a prepare or a validation | After a quarter of the time from that request to the [control point](../docs/transactions.md#deadlines-and-the-control-point) |
| Is the transaction's home | Never |

The wait is at least the expected time of the answer: 1.5 round trips, or 5 at the first contact, plus two log
writes and 2 ms. It includes the time for which earlier transactions have already waited without any message from the
site. So a rule's `deadline` sets how long its check waits; keep it close to the deadlines of its children. A site that
is only slow is skipped too. One where the request waits for another transaction says so, and is then skipped only if it falls
silent for 100 ms.

If a site stops answering after the transaction has read there, the transaction runs again without it. An interactive
transaction cannot, and waits like any other. A site that fails after its last answer is not skipped: its rows
are written, and it applies them when it returns.

In simulated time, with four sites 10 ms apart (`engine_test --gtest_filter='*Voting*:*Shedding*' --gtest_output=json`):

| The site is lost | Event to trip; deadline 100 ms | Event to shedding; deadline 150 ms |
|---|---|---|
| 400 ms before the event | 11 ms | 42 ms |
| Less than 100 ms before, or before it answers the read | 22 ms | 62 ms |
| Before it votes or validates | | 77 to 85 ms |

## Disarming as built

| | What holds |
|---|---|
| The transaction commits | The change is in the log of a majority at its home, atomically with any writes, and applies there. |
| It aborts or is refused | The change never takes effect. |
| Its outcome is unknown | The change takes effect only if the home logged it before the deadline. `get_outcome` tells; repeating the call at another site is safe. |
| Other running sites | The answer waits until each has adopted the change or is unreachable, at most until the deadline. Sites also pass the change on, around any one site that is down. |
| Sites that have not confirmed it | The answer, in a transaction block that of the commit, lists them in `skipped_sites`, and a gateway sends a warning. That includes a site that has a later opposite change. The stored outcome does not list them, so after `get_outcome` use the query below. |
| A site that was down or cut off | It keeps its own state, and so may fire the rule, until it hears from any site that has the change. That takes a heartbeat (20 ms), 1.5 round trips and a log write from when they are connected, and a round trip more for each 256 changes. It fetches a site's new definitions only after that site's changes, so neither it nor an added site fires a new rule that is disarmed. |
| A site that has adopted the change | It starts no firing of a disarmed rule, through failovers and restarts. Earlier firings and their descendants run to their outcomes. |
| The whole home site fails before it answers | The other sites may get the change only when it returns. Repeat the call elsewhere. |
| Two changes of one rule | A change supersedes all that its home knew of. Otherwise the later commit wins by the sites' clocks, which is real-time order if they are more than 2 x `max_clock_error` apart. All sites converge, unless a [revoked role](../docs/security.md#arming-rules) made the change. |

The state is not part of a snapshot: a transaction does not see its own change. A rule on a durable table follows the state at the
writer's home when the statement runs. The next sample or expiry event ends a disarmed rule's episode, so a rule that is armed again fires if its
condition still holds. One transaction may change 256 rules.

`CREATE OR REPLACE RULE` keeps the state, and a rule that is dropped and created again is armed. A backup saves the
state. If a procedure is named `arm_rule` or `disarm_rule`, a `CALL` must choose between `public.` and `pg_catalog.`.
Inside a procedure, the name alone raises an exception when it is reached.

The sites that know of the `REVOKE` do not adopt a change that was made over 500 ms after it, and a backup omits it. The answer lists them in
`skipped_sites`. Once its own site knows too, `firmdb status` warns until someone arms or disarms the rule again, or the role regains the right,
which lets the change spread. The sites remember the last 256 losses of a right.

The rule's last authorized change spreads instead. A site that has the change finds it in a history of 32 changes for each rule, which
thins out repeated calls and keeps each role's latest one. It judges by the time that has elapsed since it got the change, so a date
from a clock that was ahead does not matter, unless that clock is corrected during a downtime that is longer than the step. A change that the clocks date before the `REVOKE` is always adopted.
So is a disarming whose cut-off site restarts with its clock set back to before it, because its age is then unknown.
