# Earlier published figures

These two pages stood in `docs/` until the final measurements of the block engine replaced them.

## Performance

    make build
    build/bin/firmdb-bench run WORKLOAD.toml --runs 1 --seed 201 --report report.json

Other pages cover [separate machines](../docs/multi-machine.md), [PostgreSQL](postgresql-comparison.md) and
[client interfaces](client-library.md).

### Method

The figures are from 32-vCPU AMD EPYC virtual machines that ran nothing else: 36 node processes on 26 cores,
default settings, encryption on, and all logs synced to one virtual disk. The workloads are Larkspur Grid's
reference files, which are not in this repository; `bench/workloads/demo-large.toml` is a shorter storm. `storm`
offers 50,000 actions/s, 200,000 readings/s and 30,000 checks/s.

**No run on this page had a safety violation.** The other results depend on the host: the same build's capacity has varied by
a third within minutes, and by a factor of two between hosts.

- Shares are of eligible work in the storm phases, from the top class down.
- Latency is from the reading to the commit of direct top-class actions.
- "Late" counts answers and lock releases after deadline + 20 ms, each of which fails a run.
- A parent runs at [its most critical descendant's criticality](../docs/benchmark.md).

### Reference workloads

Each figure is the worst of three runs of commit 50f02e2 with seed 841. The last three rows are from cfc44ce, on other machines.

| Workload | Runs passed | On time by class, % | Checks, % | Top p99, ms | Late |
|---|---|---|---|---|---|
| storm | 3 of 3 | 100, 100, 100, 100 | 100 | 25.8 | 0 |
| leader_faults | 3 of 3 | 100, 99.998, 100, 99.92 | 99.9 | 29.0 | 0 |
| tight_guards | 3 of 3 | 99.996, 99.998, 99.999, 99.999 | 100 | 34.6 | 0 |
| hot_keys | 3 of 3 | 99.995, 99.989, 100, 100 | 100 | 26.3 | 0 |
| site_pause | 3 of 3 | 100, 100, 100, 100 | 100 | 26.3 | 0 |
| noisy_hosts | 3 of 3 | 99.988, 99.95, 99.8, 99.7 | 99.8 | 50.9 | 0 |
| partial_partition | 3 of 3 | 99.996, 99.97, 99.99, 99.99 | 100 | 31.5 | 0 |
| split_cascade | 3 of 3 | 100, 100, 99.997, 99.997 | 99.9 | 28.7 | 0 |
| simultaneous_burst | 3 of 3 | 100, 100, 100, 77.2 | 98.6 | 50.5 | 0 |
| phasor_replay | 2 of 3 | 100, 100, 99.999, 99.999 | 99.9 | 39.7 | 0 |
| lossy_wan | 2 of 3 | 99.875, 99.75, 99.8, 99.8 | 99.9 | 59.5 | 12 |
| capacity | 0 of 3 | 100, 99.997, 70.8, 17.6 | 52.8 | 36.0 | 0 |
| simultaneous_burst, 5 replicas | 0 of 2 | 99.974, 99.55, 88.0, 58.7 | 97.0 | 62.1 | 0 |
| leader_faults, 5 replicas | 2 of 2 | 99.928, 99.88, 99.7, 98.8 | 98.7 | 50.2 | 0 |

- The storm took 8.3 to 8.5 server cores. Its top-class p99 was 10.3 to 11.0 ms above the network floor. With the
  [event log](../docs/event-log.md) on for its top class, it passed both of two runs at cfc44ce.
- The failed run of `lossy_wan` is not traced. Six runs of 41a8df9 on a quieter host passed, with at least 99.997% of the top class.
- One run of `phasor_replay` met every criterion, but is void because the generator's send lag was 7 ms.
- `capacity` offers 320,000 actions/s, two thirds of them at three sites. That saturates those sites' leader threads, which
  [shed the lower classes](../docs/overload.md). A leader change at that load causes late answers.
- The virtual CPUs waited at most 16 s in total for the host's during each series of 11 workloads. With 138 s in one run on another machine, `noisy_hosts` had 97.9% of the top class on time.
- Longer round trips and `nearest_sites` need [longer deadlines](../docs/transactions.md#deadlines-and-the-control-point)
  than these workloads' shortest.

These rows, and the rest of this page, are from commits without [predicted children](../docs/commit-protocol.md#predicted-children). The rows are
the worst of three runs at 81cc17a, with seeds 111 to 113. Those at 200,000 actions/s add `--storm-scale 4 --set 'triggers.fanout=[8,14]'`.

| Workload | Runs passed | On time by class, % | Checks, % | Top p99, ms | Late |
|---|---|---|---|---|---|
| site_pause at 200,000 actions/s | 0 | 99.998, 100, 99.7, 75.7 | 78.1 | 43.9 | 0 |
| leader_faults at 200,000 actions/s | 0 | 99.564, 98.71, 95.0, 91.4 | 93.8 | 77.2 | 164 |
| one_site_storm | 0 | 99.968, 99.97, 99.9, 61.1 | 81.4 | 57.1 | 0 |
| storm, 8 cores | 0 | 99.706, 99.63, 99.6, 71.7 | 26.4 | 66.4 | 44 |
| overload | 0 | 99.951, 64.36, 3.0, 1.0 | 4.0 | 56.8 | 145 |

- `one_site_storm` offers 100,000 actions/s at one site. On a slower machine, its lowest class had 17%.
- `overload` offers eight times the storm on 12 cores. It meets its ratios and fails on late answers.
- Two runs of `leader_faults` at 200,000 actions/s had 99.97% or more of the top class and no late answer. The third had nine
  leader changes besides the four injected ones.

### Failover

The gap in a site's commits in `leader_faults` at 200,000 actions/s:

| Fault of the leader | Gap, ms |
|---|---|
| Pause | 17.3 to 19.6 |
| Kill | 18.9 to 32.9 |
| Power loss | 18.7 to 24.8 |
| Stalled disk | 9.1 to 13.2 |

### Capacity

Commit 4c6785e, with `--storm-scale` and seeds 201 to 203. During the third series, the virtual CPUs waited 388 s in
total for the host's, against 4 and 27 s during the others. `bench/plots/plot_load_sweep.py` runs and plots a whole sweep.

| Workload | Actions/s | Series 1 | Series 2 | Series 3 |
|---|---|---|---|---|
| capacity | 128,000 | Pass | Fail: top class 99.71% | Fail: 99.58% |
| capacity | 160,000 | Pass | Pass | Fail: 97.73% |
| one_site_storm | 40,000 | Pass | Pass | Pass |
| one_site_storm | 55,000 | Pass | Pass | Fail: 99.66% |
| `make demo` | | 4 of 4 passed | 2 of 3 | 0 of 3 |

### CPU time for each action

`firmdb-bench cost capacity.toml` divides the servers' added CPU time between 10,000 and 80,000 actions/s by the
added actions. These are the ranges of three alternating runs, with `--level-seconds 1` for the variants.

| `--variant` | Previous release (5550092), us | Commit 4c6785e, us |
|---|---|---|
| None | 54 to 55, and 119 in a run with violations | 36 to 38 |
| `read-plan` | 62 to 76 | 50 to 65 |
| `text-keys` | 65 to 69 | 37 to 42 |
| `16-criticalities` | 46 to 56 | 36 to 41 |

At 10,000 actions/s, the cluster takes 6.7 to 7.0 cores, and the previous release 9.9 to 10.3. Two more variants were measured on
another machine, at 0da4862 and for `fanout-1` with today's threshold for the send thread:

| `--variant` | Previous release, us | Block engine, us |
|---|---|---|
| `fanout-1` | 76 to 94 | 45 and 62; a third run had 5 violations |
| `update-rule`, with `--rates 2000,20000 --set keys.zipf=0 --set keys.per_site=30000` | 165 to 191 | 158 to 230 |

On the reference keys, conflicts limit `update-rule` to about 23,000 actions/s in both engines.

## Separate machines

FirmDB has run with up to 288 nodes on 96 virtual machines. No run on this page violated atomicity, durability,
serializability, freshness, causality or lock release. **The timing goals are met in some runs, not in all,
and in none if a hot site's machine is contended.**

| Commit ea70cd6 | Runs that met every criterion | Top class on time in the worst run, % |
|---|---|---|
| Storm | 3 of 3 | 99.996 |
| A leader's machine paused | 2 of 3 | 99.988 |
| A leader's machine partitioned | 1 of 3 | 99.982 |
| A leader's machine without power | 2 of 3 | 99.989 |
| Rolling restart and replica replacement | 2 of 2 | 100 |
| Growth at 24 sites | 1 of 1 | 100 |

[96 sites](#growth-to-96-sites) last ran at commit 1b00579. The top class met its goals in all three runs, and
the lowest class in none.

### The storm with default kernels

Commit cfc44ce, with no machine selected, replaced or tuned. The network's own round trip was 2 to 3 ms, and
[link emulation](../docs/configuration.md#network) added the rest of the workload's. Traffic passes through user-space tunnels on the same CPUs.
With one machine for each site, it has 8 cores, three replicas with `leader_sync_interval_ms = 20`, and the generator. With one for each node,
it has 4 cores, four more machines generate the load, and replicas and clients are 2 to 3 ms apart instead of 0.2.

| Machines | Seed | On time, % | Top p99, ms | Checks, % | Leader changes | Late answers |
|---|---|---|---|---|---|---|
| Required | | 99.99 / 99.9 / 99 / 99 | 45 | 99 | | 0 |
| One for each site | 801 | **99.984** / **99.83** / 99.3 / **96.6** | **47.2** | **95.8** | 2 | 0 |
| | 802 | 100 / 99.95 / 99.8 / **97.8** | **45.2** | **96.9** | 4 | **247** |
| | 803 | 99.998 / 99.94 / 99.8 / 99.2 | 39.0 | **98.4** | 2 | 0 |
| One for each node | 804 | **98.957** / **98.48** / **98.2** / **94.6** | **Infinite** | **93.1** | 27 | **239** |
| | 805 | **99.906** / **99.66** / 99.4 / **97.7** | **62.3** | **95.9** | 4 | 0 |
| | 806 | **99.649** / **99.63** / 99.7 / **98.7** | **70.2** | **97.9** | 7 | **6** |

No run passed. During the first run of each layout, the hypervisor withheld up to 10% and up to 42% of a machine's CPU time.

Five runs of commit 9fa9504 had one machine for each site on heavily contended hosts. The top class had **65.8% to 80.0%** on time and the lowest
41% to 56%, with 11 to 28 leader changes and 606 to 1,379 late answers. The generators' send lag was 12 to 19 ms, which voids a run. In three
earlier runs on those machines, the hypervisor withheld 116 to 182 s of CPU time from each of two hot sites' machines in about a minute.

The rest of this page is from the previous engine, on tuned kernels.

### Method

The virtual machines have 8 cores of shared AMD EPYC hosts and 32 GiB. **Six CPUs are online, with 2 ms of
halt polling; with the machines' default of none, the storm did not pass.** Traffic passes through
user-space tunnels on the same CPUs, with a 60,000-byte MTU and 0.01% loss. Processor speeds differ by up to
a factor of 2, and a machine or its tunnel sometimes stalls for 10 to 40 ms. Before each run, `chronyd`
reported every clock within 1.2 ms, except for 1.8 ms before the power loss of all nodes.

A site's three replicas and its [generator](../docs/benchmark.md#a-running-cluster) share one
machine, and the generator keeps off CPU 0. Data is on the virtual root disk, or on ext4 on a loop device
where a fault is injected. Unless stated, the build is the default one of commit ea70cd6 with Clang 19, and
tunables have their defaults. `storm.toml` and `growth.toml` are Larkspur Grid's reference workloads, which
are not in this repository; `bench/workloads/demo-large.toml` is a shorter storm. The merged history is checked:

    firmdb-bench merge --cluster cluster.toml --listen 0.0.0.0:7300 --clock-tolerance-ms 1
    firmdb-bench run storm.toml --cluster cluster.toml --external-faults --generator 5/12 \
        --seed 601 --start-at "$start" --collector host0:7300

The tables list every run of that build, with misses in bold. On-time shares are rounded down, top class
first. A late answer is a `timeliness` violation. The window is the top class's worst 200 ms.

### The storm

The network imposes the delays between 8 zones: sites {1}, {2}, {5}, {6}, {0, 8}, {4, 9}, {7, 10} and
{3, 11}. Weighted by traffic, the zones' round trips differ from the workload's by 0.5 ms RMS. The pairs
1-8 and 2-11, with 1% of the traffic, are up to 4 ms too fast. The median idle round trip was within
0.1 ms of the workload's, and the tunnels supply the jitter. The servers used under 14 cores on average,
without the idle polling; the limit of 26 is not enforced.

Before the first run, one of the 14 machines was replaced because it had 0.8% steal time in a 5 s busy loop.
The rest had under 0.4%. Shares are over offered actions. Runs with a fault have the same criteria as those
without, which allow 5 top-class misses.

| Run | Seed | On time, % | Window, % | Top p99, ms | Checks, % | Ingest gap, ms | Late answers | Result |
|---|---|---|---|---|---|---|---|---|
| Required | | 99.99 / 99.9 / 99 / 99 | 99 | 45 | 99 | | 0 | |
| No fault | 601 | 99.996 / 99.99 / 100 / 100 | 99.7 | 39.6 | 100 | | 0 | Pass |
| No fault | 602 | 100 / 100 / 100 / 99.9 | 100 | 41.4 | 99.9 | | 0 | Pass |
| No fault | 603 | 100 / 100 / 100 / 100 | 100 | 33.9 | 99.8 | | 0 | Pass |
| Leader paused | 604 | **99.988** / 99.99 / 100 / 100 | 99.6 | **46.6** | 99.9 | 16 | 0 | Fail |
| Leader paused | 607 | 99.998 / 99.99 / 100 / 100 | 99.8 | 42.8 | 99.9 | 13 | 0 | Pass |
| Leader paused | 610 | 100 / 99.99 / 100 / 99.9 | 100 | 36.7 | 99.9 | 15 | 0 | Pass |
| Leader partitioned | 605 | 99.996 / 99.99 / 100 / 100 | 99.7 | 37.5 | 99.9 | 15 | 0 | Pass |
| Leader partitioned | 608 | **99.982** / 99.97 / 99.9 / 99.9 | 99.1 | 43.5 | 99.8 | 17 | 0 | Fail |
| Leader partitioned | 611 | **99.987** / 99.98 / 100 / 99.9 | 99.5 | 43.0 | 99.9 | 19 | 0 | Fail |
| Leader without power | 606 | 100 / 100 / 100 / 100 | 100 | 32.5 | 100 | 13 | 0 | Pass |
| Leader without power | 609 | 99.998 / 99.99 / 100 / 100 | 99.8 | 44.8 | 99.9 | 18 | 0 | Pass |
| Leader without power | 612 | **99.989** / 99.99 / 99.9 / 99.9 | 99.3 | 41.9 | 100 | 26 | 0 | Fail |
| Follower paused | 604 | 99.998 / 99.99 / 100 / 100 | 99.8 | 35.7 | 100 | 18 | 0 | Pass |
| Follower partitioned | 605 | 100 / 99.99 / 100 / 100 | 100 | 38.1 | 99.8 | 7 | 0 | Pass |
| Follower without power | 606 | 99.994 / 99.99 / 100 / 100 | 99.6 | 41.7 | 99.9 | 16 | 0 | Pass |
| Rolling restart | 613 | 100 / 100 / 100 / 100 | 100 | 34.1 | 100 | | 0 | Pass |
| Replica replaced | 614 | 100 / 100 / 99.9 / 100 | 100 | 35.9 | 100 | | 0 | Pass |

The failed runs had 6 to 10 top-class misses, which the
[journal](multi-machine.md#the-misses-at-ea70cd6) locates.

#### The faults

- **Leader faults** hit hot site 5 for 3 s at the peak. Its leader has a machine of its own, 2 to 3 ms from
  its followers, where the workload has 0.2 ms. If an election had moved the leadership, it was transferred
  back just before the fault. The ingest gap is that site's longest in the 10 s peak.
- **The follower faults** were the first attempts at the leader faults with those seeds. The transfer was too
  late or failed, so the machine held a follower, and each run was repeated once.
- **Power loss** kills the processes and discards unsynced writes.
- **All 36 nodes lost power** at the peak of one more run (seed 616), and restarted 1 s later. The generators
  had their own machines, one with 0.9% steal time, and no delay was imposed within a zone. The longest ingest
  gap was 2.1 s. No acknowledged commit was lost and the sum of `balance` held. The outage is declared for
  the whole peak, which excuses the misses and late answers in it. The run met `[pass]` outside it.
- **The rolling restart** sends SIGTERM to one node every 0.5 s, during a peak extended to 20 s.
- **The replacement** kills node 5.0 and starts it 1 s later on another machine with an empty disk.
- **A backup** last ran at **commit 1b00579**, in a storm that a contended machine made void. Its 244,636 rows
  took 1.1 s at the peak, and the restore into an empty cluster 7.8 s.
  [`check-restore`](../docs/benchmark.md#other-benchmarks) found no difference from the history replayed up to
  its timestamp, which covers 708,130 of 1,830,807 row changes.

### Growth to 96 sites

`growth.toml` offers 2,000,000 readings, 300,000 checks and 500,000 actions a second. The smaller
clusters have the same load per site, and a quarter of their sites are hot. Each site has one machine, and
no machine was selected or replaced. The runs at 24 and at 48 sites each used other machines than the rest.

The sites form a checkerboard of two zones. The round trip is 4.6 ms at an odd grid distance and 7.2 ms at
an even one; the idle median was 0.2 ms below that at 96 sites. This is the workload's value up to distance 2,
which covers a site's 7 partners except near the corners. Greater distances are too fast. Shares are over
eligible storm actions.

| | Required | 12 sites | 24 sites | 48 sites | 96 sites | 96 sites | 96 sites |
|---|---|---|---|---|---|---|---|
| Commit | | 1b00579 | ea70cd6 | 1b00579 | 1b00579 | 1b00579 | 1b00579 |
| Seed | | 631 | 631 | 631 | 631 | 632 | 633 |
| Emergency on time, % | 99.9 | 100 | 100 | 99.966 | 99.932 | 99.925 | 99.996 |
| Severe, % | 99.9 | 100 | 99.99 | 99.90 | 99.92 | 99.90 | 99.99 |
| Major, % | 99 | 100 | 100 | **97.6** | 99.6 | **98.4** | 99.8 |
| Minor, % | 99 | 100 | 99.9 | **85.6** | **92.6** | **89.1** | **94.0** |
| Window, % | 97 | 100 | 100 | 99.0 | 99.4 | 98.9 | 99.8 |
| Top-class p99, ms | 60 | 36.0 | 44.0 | 53.6 | 59.7 | 58.6 | 45.6 |
| Checks, % | 99 | 99.9 | 99.8 | **93.5** | **95.8** | **96.4** | **97.5** |
| Worst calm share, % | 99 | 100 | 100 | **98.2** | 99.8 | 99.9 | 100 |
| Late answers | 0 | 0 | 0 | **1** | **4** | **3** | 0 |
| Transactions checked, millions | | 1.8 | 3.6 | 7.0 | 14.1 | 14.1 | 14.2 |
| Leader changes | | 1 | 3 | 0 | 3 | 2 | 2 |
| Mean server cores | | 12.1 | 25.4 | 51.6 | 105.1 | 103.2 | 102.0 |
| CPU per committed action, us | | 332 | 350 | 380 | 373 | 373 | 360 |
| The same, against 12 sites | 1.25 | 1.00 | 1.05 | 1.14 | 1.12 | 1.12 | 1.08 |
| Most sessions of a node | | 37 | 73 | 121 | 142 | 141 | 135 |
| Most memory of a node, MiB | | 120 | 125 | 130 | 130 | 128 | 127 |

Freshness, guard failures and the shedding order met their limits in every run.

At 1b00579, the limit is a hot leader's one thread. From 24 sites on, more of a hot site's partners are hot too, so it
also serves more of their actions, and its shedding refuses theirs. Commit 1b00579 also missed the lowest class's
goal at 24 sites. A [likely cause](multi-machine.md#the-misses-at-ea70cd6) is fixed, but 48 and 96 sites
have not run since.

### Thirty minutes

`bench/workloads/soak.toml` has the storm's 200,000 readings and 30,000 checks a second throughout, and its
10 s peak of 50,000 actions/s every two minutes. It ran with seed 31 and an **earlier build**:
a9145b7 with the leader pinning of 17c19d0. Two sites did not prefault their heaps. Checking the history
needs about 26 GiB.

| Minute | 0 | 2 | 10 | 20 | 24 | 28 | 30 |
|---|---|---|---|---|---|---|---|
| Resident memory of all nodes, MiB | 3,551 | 3,904 | 4,054 | 4,102 | 4,119 | 4,123 | 4,126 |
| Disk use of all nodes, MiB | 2,017 | 3,329 | 6,040 | 6,367 | 6,383 | 6,396 | 6,396 |

In the last third, memory grew by 0.6% and disk use by 0.5%. No node exceeded 129 MiB of memory or 185 MiB
of disk. The 67 million transactions had no violation. The top class had 99.986% on time and a worst window of
95.7%, which miss `[pass]`; its p99 of 39.7 ms and all other criteria met it. The
[journal](soak.md) separates the live heap from resident memory.

## Commits of the current figures

The workloads on one machine and at 96 sites ran at d30b1e2, with seeds 951 to 953 on one machine. Maintenance and power loss ran at d14beaf, which has the same
engine and an older optimization profile. The cost of an action, `make demo`, PostgreSQL and the interfaces ran at 2be5bd0.

Both failed runs of `leader_faults`, one of each build, came on a host whose virtual CPUs waited five to ten times as long as in the series above. I kept no
logs, so I cannot rule out a regression, for example from the speculative relays of b1b6d29.

## Performance before the final runs

    make build
    build/bin/firmdb-bench run WORKLOAD.toml --runs 1 --seed 401 --report report.json

Other pages cover [separate machines](../docs/multi-machine.md), [PostgreSQL](../docs/benchmark.md#comparison-with-postgresql) and
[client interfaces](../docs/benchmark.md#interfaces).

### Method

The figures are from 32-vCPU AMD EPYC virtual machines that ran nothing else: 36 node processes on 26 cores,
default settings, encryption on, and all logs synced to one virtual disk. The workloads are Larkspur Grid's
reference files, which are not in this repository; `bench/workloads/demo-large.toml` is a shorter storm. `storm`
offers 50,000 actions/s, 200,000 readings/s and 30,000 checks/s.

The current figures name their commits. All later sections describe 825fe29 or shortly
before, unless they name another commit. Their other workloads, capacity and CPU time for one more action were not measured again.

**No run on this page had a safety violation.** The other results depend on the host: the same build's capacity has varied by
a third within minutes, and by a factor of two between hosts.

- Shares are of eligible work in the storm phases, from the top class down.
- Latency is from the reading to the commit of direct top-class actions.
- "Late" counts answers and lock releases after deadline + 20 ms, each of which fails a run.
- A parent runs at [its most critical descendant's criticality](../docs/benchmark.md).

### Current figures

Shares are of all offered work, and a cell has the worst of its runs. The builds are from 038edb19 to 91db2c38, with an outdated optimization profile, and some ran with up to 3% of steal.
Most rows have too few runs to compare builds. The journal has [where the time goes](time-table.md).

| Workload | Runs passed | On time, % | Top p99, ms | Late | Server cores |
|---|---|---|---|---|---|
| storm | 3 of 4 | 99.993 / 99.9 / 99.9 / 100 | 35.1 | 4 | 9.6 |
| storm with `update-rule`, `threshold-rule` and `select-case` | 1 each | 99.998 / 99.9 / 99.9 / 99.9 | 35.4 | 0 | 9.9 |
| storm while a site goes to five replicas and back, or moves one | 1 each | 100 | 28.4 | 0 | |
| leader_faults | 1 | 100 / 99.9 / 99.9 / 100 | 29.0 | 0 | 9.7 |
| split_cascade | 1 | 68.8, with the work that needs a lost site | 29.6 | 0 | 9.4 |
| lossy_wan | 2 | 99.582 / 98.8 / 99.8 / 99.9 | 55.5 | 0 | 10.0 |
| short_deadlines | 1 | 100 / 100 / 100 / 100 | 25.9 | 0 | 10.7 |
| noisy_hosts | 1 | 99.993 / 99.9 / 99.9 / 99.9 | 47.3 | 0 | 9.6 |
| national_phasors | 1 | 100 / 100 / 100 / 100 | 34.5 | 0 | 13.0 |
| hub at 100,000 actions/s, `--shards 1=8 --shard-keys` | 1 | 100 / 100 / 100 / 100 | 28.6 | 0 | 12.5 |
| The same at 175,000 | 0 of 1 | 100 / 100 / 99.9 / 96.8 | 32.9 | 0 | 14.7 |
| contended_hosts | 0 of 2 | 99.795 / 99.5 / 99.6 / 99.2 | 76.3 | 12 | 10.5 |
| three_centers | 0 of 4 | 85.0, with the work that needs the lost center | Infinite | 0 | 11.0 |
| overload | 0 of 4 | 99.377 / 10.4 / 0.37 / 0.26 | 108 | 43 | 8.6 |

- `contended_hosts` freezes every node now and then, and those of four sites a quarter of the time. Its goal is 99.9%. `short_deadlines` gives the top class 30 ms.
- `overload` offers eight times the storm on 12 cores, and its goal for the second class is 50%. On shared CPUs, the lower classes get [few credits](../docs/scheduling.md#credits).
  Its other three runs had at least 99.99% of the top class, and no late answer. The rows of `overload` and `contended_hosts` count only runs with today's credit policy.

### Large and live transactions, and operations

At 9ca6e28 or up to an hour before, with an outdated optimization profile. No run had a safety violation.

| Case | Runs | Result |
|---|---|---|
| `firmdb-bench shed`: read 60 live sensors, then write | 1 for each of three cases | 1,000 of 1,000 commit, with a p99 of 67 to 85 ms |
| storm with `--variant wide-shed`: 20,004 rows on 12 sites | 2 | 79 of 80 reach the actuator within 150 ms; the top class has 100% |
| storm during an upgrade, a revert and the finalization | 1 | 99.966% of the top class, with 75 late answers |
| storm while site 0 is destroyed and recovered from a backup | 1 | It serves 1.3 s after its nodes start; the run passes |
| `capacity` at an even 200,000/s on 18 sites that share their CPUs | 2 | 100 / 99.4 / 86.6 / 45.6% in the worse one, which had 1.2% of steal |

### Overload

In one run of [`firmdb-bench overload`](../docs/benchmark.md#overload) at 9ca6e28, 22 of 30 steps passed. All trips were on time, except in `clients` at twice its peak (99.72%).
These rows missed their goodput, and the other 11 kept 81 to 131%:

| Row | Peak a second | Goodput at 2 and 10 times that, % | At 10 times |
|---|---|---|---|
| `readings` | 561,000 | 73, 51 | |
| `sensors` | 326,000 | 70, 68 | |
| `firings` | 74,000 | 54, 18 | 4,194 late outcomes |
| `expiries` | 38,000 | 102, 21 | Recovery in 1.8 s |

### Reference workloads at 825fe29

Each figure is the worst of three runs with different seeds. The host was moderately contended: the virtual CPUs waited 74 to 188 s in total for the host's during
each series of 12 minutes.

| Workload | Runs passed | On time, % | Checks, % | Top p99, ms | Late |
|---|---|---|---|---|---|
| storm | 3 | 100 / 100 / 100 / 100 | 100 | 27.3 | 0 |
| leader_faults | 2 | 97.708 / 96.81 / 96 / 93.1 | 94.1 | Infinite | 460 |
| tight_guards | 3 | 99.995 / 99.99 / 99.9 / 99.9 | 100 | 35 | 0 |
| hot_keys | 2 | 99.078 / 98.21 / 98.2 / 92.7 | 90 | 127 | 82 |
| site_pause | 3 | 100 / 100 / 100 / 100 | 100 | 29 | 0 |
| noisy_hosts | 2 | 99.956 / 99.89 / 99.7 / 98.9 | 99.1 | 56.9 | 0 |
| lossy_wan | 3 | 99.989 / 99.95 / 99.9 / 99.9 | 100 | 53.9 | 0 |
| partial_partition | 3 | 99.987 / 99.99 / 99.9 / 99.9 | 100 | 36.1 | 0 |
| split_cascade | 3 | 100 / 100 / 99.9 / 99.9 | 99.9 | 29.7 | 0 |
| simultaneous_burst | 2 | 100 / 99.98 / 99.9 / 75.9 | 98.5 | 53.1 | 0 |
| phasor_replay | 0 | 100 / 99.99 / 99.9 / 99.9 | 99.8 | 42.5 | 0 |
| overload | 0 | 98.599 / 22.5 / 1.5 / 0.5 | 3.2 | Infinite | 859 |
| storm, 8 cores | 0 | 99.991 / 99.91 / 99.8 / 84.2 | 26.7 | 49.3 | 0 |
| leader_faults, 5 replicas | 2 | 98.538 / 98.55 / 99.1 / 93.7 | 90.9 | Infinite | 4 |
| simultaneous_burst, 5 replicas | 0 | 99.747 / 98.19 / 75.6 / 35.8 | 94.6 | 78.8 | 0 |
| leader_faults at 200,000 actions/s | 0 | 99.741 / 98.92 / 93 / 48 | 58.7 | 57.9 | 147 |

- The storm took 8.8 to 9.2 server cores. Its top-class p99 was 11.0 to 12.7 ms above the network floor.
- A leader's failure stopped its site's commits for at most 19 ms, 49 ms with five replicas, and 32 ms at 200,000 actions/s. That rate adds `--storm-scale 4 --set 'triggers.fanout=[8,14]'`.
- `leader_faults` and `hot_keys` each failed one run, whose cause is unknown. Their other runs had at least 99.996% of the top class and no late answer.
- The runs of `phasor_replay` are all [void](../docs/benchmark.md).
- Longer round trips and `nearest_sites` need [longer deadlines](../docs/transactions.md#deadlines-and-the-control-point)
  than these workloads' shortest.

### Capacity at 825fe29

`capacity` starts two thirds of its actions at three sites, and `one_site_storm` all at one. The limit is those sites' leader threads, which
[shed the lower classes](../docs/overload.md) when they saturate. `--storm-scale` sets the rate, and `bench/plots/plot_load_sweep.py` runs a whole sweep.

| Workload | Runs passed | On time, % | Checks, % | Top p99, ms | Late |
|---|---|---|---|---|---|
| capacity at 112,000 actions/s | 3 | 100 / 100 / 100 / 100 | 100 | 28.4 | 0 |
| capacity at 144,000 | 1 | 99.044 / 97.28 / 92.3 / 83.9 | 84.6 | 151 | 271 |
| capacity at 320,000 | 0 | 99.998 / 99.13 / 48.7 / 11.4 | 51.8 | 42.9 | 0 |
| one_site_storm at 40,000 | 3 | 100 / 100 / 99.9 / 100 | 100 | 29.3 | 0 |
| one_site_storm at 100,000 | 0 | 99.992 / 99.98 / 87.4 / 10.5 | 79.4 | 41.2 | 0 |

The highest sustainable rate of 825fe29 is therefore between 112,000 and 144,000 actions/s, and at least 40,000 at one site.

Ten runs of `make demo` met all their on-time and latency limits, with no violation.

### Earlier releases

The [journal](measurement-history.md) has further builds. These runs of 5550092, with the same benchmark, alternated with those of 825fe29 in the two sections above. Its storm took 11.2 to 11.5 cores.

| Workload | Runs passed | On time, % | Checks, % | Top p99, ms | Late |
|---|---|---|---|---|---|
| storm | 3 | 100 / 99.99 / 100 / 100 | 99.7 | 42 | 0 |
| leader_faults | 2 | 99.001 / 99.35 / 98.9 / 95.4 | 96.7 | 141 | 30 |
| capacity at 112,000 | 0 | 96.496 / 96.77 / 88.5 / 36.4 | 56.7 | Infinite | 140 |
| one_site_storm at 40,000 | 0 | 95.578 / 93.54 / 84.4 / 55.8 | 81.5 | Infinite | 240 |

On another host, three runs of 5865d92, with its own benchmark, alternated with three more of 825fe29. The virtual CPUs waited
4 to 106 s during each of its series, and at most 6 s during those of 825fe29.

| Release | Workload | Runs passed | On time, % | Top p99, ms | Late | Server cores |
|---|---|---|---|---|---|---|
| 5865d92 | storm | 0 | 98.215 / 96.57 / 86.6 / 49.5 | Infinite | 162 | 20.0 |
| | leader_faults | 0 | 98.678 / 96.68 / 87.3 / 54.3 | Infinite | 421 | 20.0 |
| 825fe29 | storm | 3 | 100 / 100 / 100 / 100 | 27.4 | 0 | 9.4 |
| | leader_faults | 3 | 99.996 / 99.99 / 100 / 100 | 31.3 | 0 | 9.5 |

### CPU time for each action

`firmdb-bench cost capacity.toml` divides the servers' added CPU time between 10,000 and 80,000 actions/s by the
added actions. These are the ranges of three alternating runs. They precede [rollback detection](../docs/commit-protocol.md#rollback-detection), as do
the figures for `make demo`, PostgreSQL and the interfaces.

| | 5550092 | Shortly before 825fe29 |
|---|---|---|
| One more action, us | 58 to 61 | 42 to 45 |
| Cores at 10,000 actions/s | 9.6 to 10.2 | 7.3 to 8.0 |

## Separate machines before the final runs

FirmDB has run with up to 288 nodes on 96 virtual machines. No run on this page violated atomicity, durability,
serializability, freshness, causality or lock release. **None met its timing goals.** [Installation](../docs/installation.md) says how to set up a cluster.

### Method

    firmdb-bench deploy growth.toml --hosts "$(seq -s, -f host%g 0 95)" --emulate-network --lan-rtt-ms 2 \
        --clock-tolerance-ms 1 --output results

The 96-site runs used the [two steps](../docs/benchmark.md#with-another-scheduler) of that command. The others used
[generators on a running cluster](../docs/benchmark.md#a-running-cluster). `storm.toml` and `growth.toml` are Larkspur Grid's
reference workloads, which are not in this repository.

- The machines share AMD EPYC hosts with other tenants. Kernels and tunables have their defaults, `chronyd` runs, and no machine was selected or replaced.
- Traffic passes through user-space tunnels on the same CPUs, with a 60,000-byte MTU and a round trip of 2 to 3 ms. Link emulation adds the rest of the workload's delays.
- **The hosts were contended.** The generators' send lag was 6 to 39 ms at p99.9, and over 5 ms voids a run.
- Shares are of eligible work in the storm phases, from the top class down. A late answer comes after deadline + 20 ms.

### 96 sites

These runs are of commit d30b1e2. Each machine has 6 CPUs (the first has 8), one site's three replicas and its generator. The load also has 2,000,000 readings and 300,000 checks a second.
Steal is the CPU time that the hypervisors withheld at the peak, while the machines used 186 to 218 cores.

| Actions/s | On time, % | Checks, % | Top median, ms | Leader changes | Late answers | Server cores | Steal, cores |
|---|---|---|---|---|---|---|---|
| Required | 99.9 / 99.9 / 99 / 99 | 99 | | | 0 | At most 384 | |
| 500,000 | 84.2 / 76.8 / 66.6 / 52.8 | 77.3 | 52 | 183 | 17,218 | 94 | 123 |
| 500,000 | 81.5 / 71.7 / 60.7 / 47.3 | 77.9 | 56 | 189 | 14,876 | 93 | 126 |
| 500,000 | 76.3 / 68.3 / 59.6 / 44.2 | 72.4 | 57 | 160 | 40,867 | 94 | 117 |
| 200,000 | 74.0 / 72.5 / 70.2 / 62.6 | 81.2 | 63 | 154 | 12,682 | 85 | 142 |
| 1,000,000, with `triggers.fanout=[4,10]` | 75.9 / 52.9 / 35.7 / 25.1 | 61.1 | 68 | 218 | 28,506 | 99 | 130 |

The top class's share does not follow the rate, so these runs do not show the engine's capacity. An action needs three or four machines and a witness, and misses
its deadline if one of them stalls. The [journal](growth.md) has a run with 98.3% on less contended machines.

### Maintenance and power loss

Each of 36 nodes has its own 4-CPU machine, so replicas are 2 to 3 ms apart instead of the workload's 0.2. Four more machines generate `storm.toml`, with its peak of
50,000 actions/s extended to 19 s. Each row is one run with over 2 million checked transactions.

| At the peak | On time, % | Checks, % | Top p99, ms | Late answers |
|---|---|---|---|---|
| Required | 99.99 / 99.9 / 99 / 99 | 99 | 45 | 0 |
| No fault | 99.83 / 99.81 / 99.7 / 98.5 | 98.0 | 65 | 4 |
| Rolling restart: SIGTERM to one node every 0.5 s | 98.56 / 98.95 / 99.7 / 99.7 | 99.2 | Infinite | 134 |
| Node 5.0 is killed, and starts 1 s later on another machine with an empty disk | 99.28 / 99.38 / 99.7 / 99.5 | 99.4 | 98 | 229 |
| Every node loses power and its unsynced writes, and restarts 1 s later | 99.53 / 99.57 / 99.7 / 99.0 | 98.8 | 87 | 499 |

After the power loss, every site committed again within 2.6 s, and no acknowledged commit was lost. That row's shares omit 12 s around the outage.
Of all offered top-class actions, 87.4% were on time.

No long run has checked memory growth. The [journal](soak.md) has 30 minutes of an earlier engine.
