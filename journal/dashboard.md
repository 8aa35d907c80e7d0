# The dashboard and the grid example

## Keeping monitoring off the deadline path

A node has one event loop, so whatever it does for a viewer delays transactions. An HTTP server in each
node was rejected without building it: scrapers and browsers would then set the node's load. The
dashboard is a client process that polls each node twice a second and answers the page and `/metrics`
from that copy. Its cost to a loaded node has not been measured.

The poll's timeout equals its interval. A leader paused with SIGSTOP during `demo-small` (4 sites of 3
replicas) appeared as unreachable in Chromium after 1.1, 1.3 and 0.7 s in three runs.

## Choosing an action to show

Following the outcome streams would make each leader send every outcome again, exactly during a storm.
Listening briefly finds nothing on a quiet cluster, which is the tutorial's case. The dashboard instead
learns from the counters which site committed the most critical transaction, asks for the end of that
site's stream, and reads the 64 records before it.

## Wrong guesses

- `scan_table` was to read `firmdb_rules` without a transaction, but it reads only stored rows. The
  dashboard runs a query at criticality 0, which appears in its own charts.
- The timeline's axis first extended to the latest deadline. In the first screenshot, a commit at 4 ms
  under a 248 ms deadline had stages one pixel wide. The axis now fits the decisions.
- Failure reasons first had no criticality label. The benchmark's deliberate `RAISE EXCEPTION` aborts
  then showed the top class at 99.5% on time, with no missed deadline among the reasons. With the label, the page
  excludes the aborts that the application chose.
- The grid example first estimated a rating for every unrated line. All four overloads in its first plot
  of the 10,000-bus case were then on such lines. `RATE_A = 0` now means unlimited, as in MATPOWER, and
  derating is an explicit option. As a check of the solver, its DC flows differ from the AC flows stored
  in that case by a median of 0.86 MW (correlation 0.9997).
- The grid example was to use SciPy. Debian 12's `python3-scipy` depends, through Pythran, on Boost
  1.74's headers, which conflict with the Boost 1.81 that the build needs. `python3-cvxopt` provides
  UMFPACK without that dependency.

## Counting actions instead of transactions

Under overload the page showed 90.3% on time where the benchmark had 72.6%. It counted a committed check
as a success besides its actions, and a failed check as one miss although it loses about four actions.

Only labelling the old figure would have left it wrong in the direction that hides trouble. A failed check's
actions cannot be counted exactly without running it. The nodes now count firings by reason, those with
children, and the children, and the page charges a missed firing the mean of the committed ones.

`demo-small` on 3 sites of 1 replica, without cascades, with dropped samples to make checks fail; one run each:

| Criticality | Old page, 30% dropped | Benchmark | New page, 45% dropped | Benchmark |
|---|---|---|---|---|
| 15 | 96.2% | 91.3% | 64.3% | 65.5% |
| 14 | 95.3% | 86.8% | 65.1% | 65.0% |
| 13 | 95.9% | 88.8% | 63.9% | 63.4% |
| 12 | 96.8% | 90.6% | 68.7% | 70.0% |

One run under real overload (the three nodes on one CPU, 30,000 sensors, `--storm-scale 80`) gave 97.8, 22.0, 2.2 and
1.8% on the page, against the benchmark's 97.2, 22.6, 2.1 and 1.8%. The top class differs by its 264 commits whose
answers arrived late, which no node can see. In that run the timeline never showed a refusal for overload; probably
the top class's outcomes outranked them.

The child count was first read from the transaction's `Run`, which is freed before the outcome is logged.

## Why the timeline kept an old success

Both choices favored commits: the site came from the commit counters, and a commit outranked an abort within
the sample. One rank (criticality, miss, time, with a lifetime of 10 s) now orders both sites and outcomes.
Every site with new outcomes waits for a sample, so a client's transaction at another site cannot hide an action.
The last 64 outcomes of a busy site can still omit a rare miss, so the panel also prints the counters' misses.

## Focus and selection

Patching the existing nodes keeps the focus, but a selection would then cover text that changes under it.
A panel with a selection therefore pauses and says so. The header's health never pauses.

## The counts as built

A **miss** is a refusal or an abort, except those that the application chose: `not_needed`, `held_off`, `canceled`, `shadow`, `rolled_back` and
`raised_exception`. The on-time share is committed actions over committed and missed ones:

| Transaction | Counts as |
|---|---|
| A rule's firing that commits and triggers children: a check | Nothing; its children count |
| A rule's firing that misses | As many misses as the committed firings of its class had actions, on average. A firing without children is one action |
| Any other, including a check that triggers nothing | One action |

The misses of a failed check are an estimate, because its actions never existed. If no firing of its class has committed
in the last 240 polls, it is one miss. Give routine work its own criticality, or its commits dilute the share.

The figures are the nodes' own counts. They omit readings and requests that never reached a leader, transactions
that ended with their node, the descendants of a missed action, and an answer's delay on its way to the client.
`firmdb-bench` counts all of these, so its share can be lower, most of all during a failover.
