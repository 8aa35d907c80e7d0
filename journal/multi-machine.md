# Running on separate machines

One machine has one clock and one page cache, and cannot run 288 loaded nodes. These runs used
virtual machines to find what it hides. [docs/multi-machine.md](../docs/multi-machine.md) has the
layouts and the current figures. The figures here are from earlier commits, one run each. Four
percentages in a row are the on-time shares of the four classes, top class first.

## Imposing the delays

The test network delays traffic between at most 8 zones, and the machines' kernel has no `netem`.

| Option for 96 sites | Verdict |
|---|---|
| Blocks of 12 sites in 8 zones, and a matching matrix | Rejected on paper. Each site's 7 nearest sites would be in its own block, so the run would be 8 independent clusters. |
| Two zones in a checkerboard | Chosen. An odd grid distance gets the delay of distance 1, and an even one that of distance 2. Away from the corners, transactions use only those two distances. |

## Sessions grew to a full mesh

The simulator showed at most 42 sessions a node at 96 sites. In the first real run, the median node
ended with 289. A leader chose as witnesses the two contacts with the shortest measured round trip,
and announced them to its neighbors, which contacted them in advance. Each new contact was then a
candidate there too. On the simulator's grid, a distant site never wins. On the checkerboard, half of
all sites are equally near, so jitter kept changing the choice until every site knew every other.
A hub-and-spoke network has the same property.

Witnesses now come from the configured neighbors while two of them respond. That bounds the contacts
at about two neighbor hops. The largest count at 96 sites fell from 289 to 145.

## What limits the storm

The first run at 96 sites (9ed55d2) was void, with 78.5 / 63.6 / 40.0 / 27.0% on time and 8,241 late
answers. A hot leader's thread was 93% busy while its machine was 54% idle. The profile was flat:
`run_transaction` took 19% of the thread, applying the log 12%, and ingest 8%.

I had treated equal load per site as equal load per leader. It is not. At 12 sites, most partners of
the 3 hot sites are cool. At 96, the 24 hot sites form one block, and a leader inside it also serves
the actions of hot neighbors on every side.

| Variant at 48 sites (7a30b33 and the witness fix) | On time, % | Elections | Late answers |
|---|---|---|---|
| 4 cores a site | 95.9 / 84.7 / 54.8 / 32.1 | 164 | 643 |
| `min_election_timeout_ms = 30` | 97.6 / 91.1 / 60.1 / 31.9 | 0 | 77 |
| The same with 8 cores a site | 96.5 / 86.3 / 56.3 / 31.2 | 0 | 130 |
| The same with 40% of the storm (void) | 94.1 / 95.4 / 89.5 / 73.4 | 0 | 32 |

More cores did not help. The last run had less load and a worse top class: steal time had risen from
21 to 34 cores in total, and to 3.3 of one machine's 8. The later growth runs use the 30 ms timeout.

| Variant at 12 sites (68369cf and the witness fix) | On time, % | Steal, cores |
|---|---|---|
| As committed | 93.0 / 28.6 / 19.0 / 13.9 | 11.8 |
| The same, five minutes later | 99.8 / 88.0 / 55.2 / 29.2 | 6.6 |
| An idle-priority busy loop on all 8 cores, to avoid wake-ups (void) | 91.7 / 10.5 / 6.7 / 4.3 | 5.6 |
| The same on the servers' 4 cores | 97.8 / 23.3 / 12.4 / 6.8 | 4.1 |
| `leader_sync_interval_ms = 20` | 99.2 / 83.3 / 55.6 / 28.9 | 5.8 |
| Data on the root disk instead of a loop device | 99.7 / 98.1 / 71.7 / 28.0 | 6.2 |
| Concurrency limit of at least 256 instead of 48 | 99.3 / 98.9 / 71.5 / 33.2 | 6.0 |
| The same again | 99.3 / 99.1 / 66.0 / 30.0 | 6.6 |

The first two rows differ more than most variants do, so small differences mean nothing here. In the
first, mean sync times reached 3 ms, leaders used about 0.7 cores, and 3.5% of the checks failed even
in the calm phases. The likely cause is the concurrency limit: it reacts to a slow witness, and
shedding does not make a witness's disk faster.

## Mistakes in the method

- The report showed 5.5 server cores for a rolling restart that used about 17, because a restarted
  process's counters start at 0. The benchmark now accumulates them.
- The first partition hit a follower: leadership had moved 0.8 s earlier. Each reported fault is now
  matched with a leadership change in the nodes' logs.
- A power loss also ends `chronyd`. It did not come back on 28 servers, and I noticed only after
  ten more runs, although `firmdb status` reported the drift after each.
- One partition run and one pause run gave no result, because my script stopped the nodes too early.
- Ten seconds of set-up time was too short for the slowest of 96 machines, which cost two runs.

## Open questions

- In all three leader-fault runs, the new leader lost its leadership 0.7 to 1.5 s after the old one
  returned. Twice the site then had no leader for 58 ms. The cause is not known.
- Lock probes fail at saturated sites. The checker cannot tell a starved probe from a blocked one.
