# Cost of the correctness fixes

This compares 825fe29, before the fixes in [bugs/](bugs/), with b6dbe55. [A later measurement](#at-413d639) follows.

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
