# Cost of the correctness fixes

This compares 825fe29, before the fixes in [bugs/](bugs/), with b6dbe55. Later measurements follow, at [413d639](#at-413d639) and
[9deea16e](#at-9deea16e).

In the median, the fixes add 5% to the CPU time for each action in `storm`, and 6% in `leader_faults`. All twelve runs passed.
None had a safety violation (atomicity, durability, serializability, freshness, causality) or a timing violation (timeliness,
lock release), in about 1.4 million checked transactions each.

## Method

One virtual machine with 32 AMD EPYC vCPUs ran nothing else. Each commit was built with `make build`, and ran its own benchmark with 36 node
processes and the reference workloads, as in [performance.md](../docs/performance.md#method):

    build/bin/firmdb-bench run storm.toml --runs 1 --seed SEED --report storm.json
    build/bin/firmdb-bench run leader_faults.toml --runs 1 --seed SEED --report leader_faults.json

The commits alternated, 825fe29 first, with no warm-up run. Shares are of eligible work in the storm phases. Latency is that of
direct top-class actions. CPU time is all of the servers', including readings and checks, over the committed actions.
"Host wait" is how long the virtual CPUs waited for the host's, in total over both workloads of that commit and seed.

## Runs

| Workload | Seed | Commit | Top class on time, % | Lowest class, % | p50, ms | p99, ms | CPU per action, us | Server cores | Longest commit gap, ms | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|---|
| storm | 201 | 825fe29 | 100 | 100 | 22.4 | 27.7 | 307.4 | 8.91 | | 12.0 |
| | | b6dbe55 | 100 | 100 | 22.8 | 31.5 | 333.1 | 9.66 | | 27.9 |
| | 202 | 825fe29 | 100 | 100 | 22.0 | 28.9 | 300.9 | 8.73 | | 4.1 |
| | | b6dbe55 | 100 | 100 | 23.0 | 30.8 | 322.0 | 9.34 | | 1.9 |
| | 203 | 825fe29 | 100 | 100 | 23.6 | 28.9 | 314.3 | 9.13 | | 18.8 |
| | | b6dbe55 | 100 | 100 | 22.6 | 29.0 | 323.4 | 9.40 | | 1.1 |
| leader_faults | 201 | 825fe29 | 99.9982 | 100 | 22.9 | 30.7 | 319.1 | 9.25 | 17.5 | 12.0 |
| | | b6dbe55 | 99.9982 | 100 | 23.1 | 31.6 | 337.2 | 9.78 | 18.1 | 27.9 |
| | 202 | 825fe29 | 100 | 100 | 22.3 | 28.3 | 312.9 | 9.08 | 17.1 | 4.1 |
| | | b6dbe55 | 100 | 100 | 22.5 | 29.9 | 332.9 | 9.66 | 20.8 | 1.9 |
| | 203 | 825fe29 | 99.9965 | 99.873 | 22.3 | 31.5 | 307.0 | 8.91 | 18.2 | 18.8 |
| | | b6dbe55 | 99.9983 | 100 | 22.1 | 29.5 | 321.3 | 9.33 | 26.0 | 1.1 |

## Medians and ranges

| Figure | 825fe29 | b6dbe55 |
|---|---|---|
| storm, CPU per action, us | 307 (301 to 314) | 323 (322 to 333) |
| leader_faults, CPU per action, us | 313 (307 to 319) | 333 (321 to 337) |
| storm, p99, ms | 28.9 (27.7 to 28.9) | 30.8 (29.0 to 31.5) |
| leader_faults, p99, ms | 30.7 (28.3 to 31.5) | 29.9 (29.5 to 31.6) |
| leader_faults, longest commit gap, ms | 17.5 (17.1 to 18.2) | 20.8 (18.1 to 26.0) |

The ranges of CPU time do not overlap. The storm's p99 and the longest commit gap were higher with each seed, but three runs are few.
Two runs had one election more than their faults explain: `storm` 201 of 825fe29, and `leader_faults` 203 of b6dbe55.
The added CPU time was not attributed to single fixes, and capacity was not measured.

## At 413d639

The same method, with seed 301 in all three pairs of runs. The figures are medians. All six runs of 413d639 passed, and one `storm` run of
825fe29 had 138 late answers.

| Figure | 825fe29 | 413d639 |
|---|---|---|
| storm, CPU per action, us | 303 | 340 |
| leader_faults, CPU per action, us | 307 | 338 |
| storm, p99, ms | 27.0 | 29.1 |
| leader_faults, longest lock probe, ms | 36 | 61, and 100 in one run |

## At 9deea16e

The same method, with seed 401 in all three pairs of runs, and with `overload.toml` after the other two workloads. Only `firmdb` and
`firmdb-bench` were built. "Host wait" is the total over the three workloads of that commit and pair, which took about 104 s.

In the median, 9deea16e takes 16% more CPU time for each action than 825fe29 in `storm`, and 20% more in `leader_faults`. Both commits
passed every run of those two, and failed every run of `overload`. None of the 18 runs had a safety violation or a late lock release, and none was void.

| Workload | Pair | Commit | Verdict | On time, %, from the top class down | Checks, % | p50, ms | p99, ms | Late answers | Elections | CPU per action, us | Server cores | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| storm | 1 | 825fe29 | pass | 100 / 100 / 100 / 100 | 100 | 21.4 | 27.8 | 0 | 0 | 306.6 | 8.90 | 0.8 |
| | | 9deea16e | pass | 100 / 100 / 100 / 100 | 100 | 22.9 | 29.5 | 0 | 0 | 356.8 | 10.35 | 2.4 |
| | 2 | 825fe29 | pass | 100 / 100 / 100 / 100 | 100 | 21.8 | 25.5 | 0 | 0 | 309.2 | 8.97 | 2.8 |
| | | 9deea16e | pass | 100 / 100 / 100 / 100 | 100 | 22.6 | 27.2 | 0 | 0 | 355.1 | 10.30 | 2.6 |
| | 3 | 825fe29 | pass | 100 / 100 / 100 / 100 | 100 | 21.8 | 25.8 | 0 | 0 | 300.9 | 8.73 | 0.9 |
| | | 9deea16e | pass | 100 / 100 / 100 / 100 | 99.98 | 23.6 | 32.2 | 0 | 0 | 367.7 | 10.67 | 31.7 |
| leader_faults | 1 | 825fe29 | pass | 100 / 99.9957 / 100 / 100 | 100 | 21.7 | 27.3 | 0 | 4 | 304.9 | 8.85 | 0.8 |
| | | 9deea16e | pass | 99.9983 / 99.9957 / 99.9994 / 100 | 100 | 22.5 | 29.6 | 0 | 4 | 357.0 | 10.36 | 2.4 |
| | 2 | 825fe29 | pass | 100 / 99.9965 / 100 / 100 | 100 | 22.3 | 28.0 | 0 | 4 | 311.1 | 9.03 | 2.8 |
| | | 9deea16e | pass | 99.9983 / 99.9931 / 99.9994 / 100 | 100 | 23.0 | 30.0 | 0 | 4 | 366.3 | 10.63 | 2.6 |
| | 3 | 825fe29 | pass | 100 / 99.9913 / 99.8796 / 99.8662 | 99.65 | 21.7 | 28.7 | 0 | 4 | 301.4 | 8.74 | 0.9 |
| | | 9deea16e | pass | 99.9983 / 99.9835 / 99.9965 / 99.9217 | 99.83 | 25.0 | 36.4 | 0 | 4 | 374.6 | 10.86 | 31.7 |
| overload | 1 | 825fe29 | fail | 99.6991 / 56.42 / 2.69 / 0.63 | 3.68 | 31.4 | 62.9 | 187 | 11 | 165.5 | 8.52 | 0.8 |
| | | 9deea16e | fail | 99.8894 / 0.97 / 0.12 / 0.09 | 2.41 | 29.6 | 50.7 | 0 | 2 | 357.8 | 8.53 | 2.4 |
| | 2 | 825fe29 | fail | 99.8901 / 45.29 / 2.02 / 0.70 | 3.58 | 33.0 | 62.5 | 39 | 1 | 187.4 | 8.63 | 2.8 |
| | | 9deea16e | fail | 99.9998 / 0.97 / 0.12 / 0.10 | 2.48 | 29.9 | 44.1 | 0 | 0 | 362.0 | 8.64 | 2.6 |
| | 3 | 825fe29 | fail | 99.8766 / 56.33 / 3.53 / 1.09 | 4.28 | 31.3 | 64.3 | 71 | 2 | 162.2 | 8.52 | 0.9 |
| | | 9deea16e | fail | 98.916 / 0.96 / 0.12 / 0.10 | 2.37 | 32.1 | Infinite | 332 | 0 | 369.9 | 8.74 | 31.7 |

| Median and range | 825fe29 | 9deea16e |
|---|---|---|
| storm, CPU per action, us | 307 (301 to 309) | 357 (355 to 368) |
| leader_faults, CPU per action, us | 305 (301 to 311) | 366 (357 to 375) |
| storm, p99, ms | 25.8 (25.5 to 27.8) | 29.5 (27.2 to 32.2) |
| leader_faults, p99, ms | 28.0 (27.3 to 28.7) | 30.0 (29.6 to 36.4) |
| leader_faults, longest commit gap, ms | 18.3 (18.2 to 25.5) | 17.9 (17.5 to 20.8) |
| leader_faults, longest lock probe, ms | 29 (21 to 134) | 56 (33 to 101) |

- The third series of 9deea16e had over ten times the host wait of any other, and the worst latency in all three workloads. Without it, the
  added CPU time is 15 to 18% within each pair. Whether the wait caused its 332 late answers was not established.
- In `overload`, 825fe29 missed the top class's goal (99.9%) and that of its worst window (95%) in every run, and the second class's (50%) in one.
  9deea16e missed the second class's goal in every run, the two top-class goals in the first and third, and the p99 limit (80 ms) in the third.
- CPU time for each action doubles in `overload` because the same cores commit about half as many actions. The second class's fall to 1% is the known
  cost of [the fix for late answers](bugs/overload_late_answers.md).
- The added CPU time was not attributed to single fixes. Capacity and the other workloads were not measured.
