# Benchmark driver

All figures here come from a 32-vCPU machine that was also compiling, at load averages of 40 to 75.
They show where the time goes, and say nothing about the product's speed.

## Giving a firing check its deadline

A firing check is due at the latest deadline of its actions, which differs by sensor. A rule's action
sees only the new row, so it cannot look that up.

| Option | Result |
|---|---|
| One rule for each sensor | Rejected on paper: 40,000 rules exceed the 2 MiB catalog. |
| The class's largest deadline | Rejected on paper: a check that is due at 90 ms could be answered at 300 ms, which is a violation. |
| The sensor's largest quantile as a constant column of its readings | Chosen. It takes 2 of the 24 bytes, and the rule inverts the triangular distribution with `sqrt`. |

## Small outcomes

Every outcome carries its arguments through the log and the stream. A sensor or key is therefore one
integer whose remainder is its site, and actions take `t0` from `event_time()`.

Wrong guess: a parent action could also find its children's plan with `current_site()`. Under
`immediate` coupling that is the check's site, so grandchildren were silently skipped. The checker
reported 4 atomicity violations in 3,917 transactions. Parents now receive their origin.

## Finding a leftover lock during a fault

A blind write proves nothing, because it becomes an intent and passes other intents. The probe reads
its key first. Then it can also wait for legitimate work, and in a storm most keys have some.

- A top-criticality probe would abort that work and change the score. Not built.
- The trace tells which keys no other work uses, so only those are probed. With one of 4 sites paused
  for 1 s at 1,000 actions/s, that gives 518 probes; the longest took 28 ms.
- A probe needs a timeout above the worst disk stall (226 ms), so it misses a lock that is 100 ms late.
  A query of `firmdb_locks` has no such limit but trusts the server. Both are used.

The final probe of every key starts at the last deadline instead of 2 s later. A success then is
stronger than required and saves 2 s a run; only a failure after 2 s counts. The last probe is also the
last record of both streams, so its arrival shows that they are drained.

## Generator cost

The reference storm takes about 1.2 s to set up and 1.4 s to check and score (1.2 million transactions,
678 MiB peak).

The overload workload retries each check three times at once, which gave 1.2 million attempts a second.
Six threads on contended CPUs were saturated, with a send lag of 144 ms at p99.9. Shares of the profile:

| Cost | Before | Change | After |
|---|---|---|---|
| Drawing and encoding a check's sensors | 28% | Keep the arguments across retries; replace the binary search by a guide table | about 12% |
| Clearing new pages | 8.7% | Map the record's pages before the run | 2.9% |

The changes were made together, and the second run got only 1.6 cores, so its lag says nothing. The
send lag at this load on an idle machine is still to be measured. By default the generator has one
thread for each site when the servers leave that many CPUs.

## Memory of a long run

From the sizes of the structs, the record takes about 300 bytes for an action, 250 for a firing check
and 220 for a read-only check. Thirty minutes at 50,000 actions/s and 30,000 checks/s is therefore about
45 GB, and checking roughly doubles that. This is an estimate: no run of that length was made. The
history is checked whole; checking it in windows is not built.

## CPU time for each added action

The figures from here on come from the same machine while nothing else ran, unless they say otherwise.

The saturation rate varies too much to judge a change, and total CPU time over actions includes the 10 cores
of readings, checks and wake-ups. `firmdb-bench cost` therefore takes the difference between two levels of
one run. With `capacity.toml`'s sensors, from 10,000 to 80,000 actions/s, before the block engine:

| Server | Leaders | Followers | Total | Steal | On time at 80,000/s |
|---|---|---|---|---|---|
| Commit 2da4418, one run | 58 us | 24 us | 82 us | 0.05 cores | 99.999% |
| Commit 5550092, one run | 72 us | 47 us | 119 us | 1 core | 97.6% |

The two commits have nearly the same commit path, so the second row mostly shows what steal does. That is
why steal is printed beside the result.

Wrong guess: without faults a node keeps its role, so a leader change could void the run. All of the first
three runs had one. The roles are now sampled every 500 ms. The table above still uses the final roles, so
only its totals are exact.

A run has 8.5 s of load but takes 22 s. Starting 36 nodes takes about 6 s, and loading the plans 3 s.

The variants are part of the trace's source, and not options of the schema. The driver, the checker and
`check-restore` then all see the same kind of key without another parameter.

## The generator at 320,000 actions/s

Wrong guess: the streams would limit the generator. One more action, with its outcome and 3.5 changes, cost
it 1.7 and 2.0 us in the two runs above. At 10,000 actions/s it already uses 2.2 to 2.4 cores, for 200,000
readings and 30,000 checks a second.

With 320,000 actions/s offered and about 120,000 committed, it used about 2.6 of its 6 cores. The send lag
was 1.5 ms at p99.9 and no stream record was lost. Decoding and recording the streams were about 6% of its
profile, so the client's stream path is unchanged. No run has committed 320,000 actions/s, so the cost at that
rate, about 3 cores, is an extrapolation.

Tried on the feed of one hot site alone, while the machine was compiling:

| Change | Before, ns for a reading | After | Result |
|---|---|---|---|
| Huge pages for the trace | 1,337 | 1,310 | No gain |
| Each sensor's event times in one array, for the binary search | 868, 1,072, 893 | 811, 484, 924 | Within the noise; not kept |

Checking and scoring took 2.5 s for 1.3 million transactions. For a whole run of `capacity.toml`, 3.7 million
actions from the tests' serial database, it took 10 s and 3.3 GiB while the machine was compiling.

Both `capacity.toml` and `one_site_storm.toml` have enough idle sensors. In the second, 101,832 of 102,774
events start at the hot site; the calm phases account for about as many as the rest.

## Aligned sensors

In the phasor workload, 30,000 sensors report within 1.5 ms, which is 5,000 readings for each of six threads. Generating
them on demand cost several heap operations and cache misses each, and the run was void.

| Variant | Send lag at p99.9 |
|---|---|
| Whole rows built 100 ms ahead | 5.9, 6.0 and 7.8 ms in 6 s runs. Encoding the rows, which had left the cache, was the largest cost. |
| Only their fields computed ahead, batches of 256 sent at once, and a heap that keeps its pages | 5.9 ms in a 6 s run in which the host withheld two CPUs for 12 and 28 ms; 4.25 ms in a full run |

The generator had no link-time optimization in these runs. A burst still occupies a thread for about 3 ms, mostly in the
client library, so a host that withholds CPUs can void the run.

## Stalls

One thread sends all signals from a queue of transitions. A thread for each process would add 36 wake-ups that compete with
the generator. A late freeze keeps its length, so lateness does not shorten it. At a tenth of the storm's rate on a busy
machine, processes were frozen for 21.3% of the time against a scheduled 20.9%, and lengths were within 0.2 ms at p99.

## The schema, the faults and the smaller benchmarks in detail

### The SQL

| Object | Purpose |
|---|---|
| `feed_N`, `rule_N` | The reading table and the rule of sensor group N. The rule derives criticality from the value: 15 for the top class, one less for each class below. |
| `check_rule` | The firing check. It reads one row of `rule_plan`, and its readings in one round. If every value is 300 or more, it reads one range of `action_plan` and triggers those actions. |
| `set_N`, `add_N`, `move_N` | `blind_set`, `guarded_update` and `transfer` on N keys of `item`. They read nothing. The `_parent` variants also read `child_plan`. |
| `check_N` | The read-only check of N sensors, at criticality 1. |
| `probe_keys` | The lock probe. Like background work, it runs at criticality 0. |

A rule's action cannot read a table, so each reading carries two constants of its sensor: the largest
deadline quantile of the sensor's actions, and the number of classes by which their descendants escalate.
A reading has at least 26 bytes.

A check or action runs at the criticality of its most critical descendant, so shedding its own class does
not lose that descendant. It is still scored in its own class.

### Faults

| Kind | Mechanism |
|---|---|
| `pause`, `slow_cpu` | `SIGSTOP` and `SIGCONT`. |
| `stalls` | The same signals, timed from the seed by one thread, which has real-time priority if the user may set it. A run is void if the frozen share is more than a tenth off its schedule, or if 1% of the freezes are more than 1 ms off. |
| `kill` | `SIGKILL`, then a restart on the same directory. |
| `power_loss` | `SIGSTOP`, so that peers get no reset; at the end `SIGKILL` and a restart. A node holds unsynced writes in its own memory, so they are lost. No write is torn. |
| `destroy` | As `power_loss`, but the nodes restart on empty directories, and the site is [recovered](../docs/site-recovery.md#measurements). The checker skips the sum of the balances, and accepts missing records and unresolved outcomes of that site's transactions from 2 s before the fault until the recovery ends. |
| `partition`, `degrade_link`, `clock_step`, `slow_disk` | The emulation control file that the nodes and clients share. |
| `feed_stall` | The generator delays the readings. |

A target is resolved 10 ms before `at_ms`. Only leaders coordinate, so `coordinator` is the leader.

While a fault lasts, keys that the affected transactions write are probed from 20 ms after their
deadlines, at every running site, unless [violation 7](../docs/formats/history.md#violation-7) permits other work to hold them.
A probe that cannot commit within 250 ms is a violation. During a fault, and until 100 ms after the last locks are due, `firmdb_locks` is
also queried at every running site every 50 ms, and the checker judges each holder. Under a storm, each query takes about 1 ms of the leader's thread. Every key
must be writable 2 s after the last deadline, or after the last fault if that ends later.

### CPU time for each action

```sh
build/bin/firmdb-bench cost bench/workloads/demo-large.toml --rates 10000,80000
```

`cost` replaces the workload's phases and faults by two levels of even load, with the class weights of its
busiest phase. It warms up for 1.5 s, measures the low level, waits 1 s at the high level and measures that.
The difference in CPU time, over the difference in committed actions, is the cost of one more action with
its share of a firing check. Readings, read-only checks and idle work cancel out.

| Column | Meaning |
|---|---|
| `committed/s` | Actions, children included, whose commit arrived during the level |
| `on_time`, `checks` | The on-time share of eligible actions, and of read-only checks |
| `leaders`, `followers`, `total` | User and kernel time of all threads, by the role that each node reports every 500 ms |
| `kernel` | The part of `total` that the kernel's tick sampling attributes to system time |
| `generator` | The benchmark's own process |
| `busiest_node` | The most cores that one node used |
| `steal` | Cores that the hypervisor withheld from the machine |

The result is meaningful only if both levels are nearly all on time: a server that sheds checks at the high
level seems cheaper than it is. The history is checked, but `[pass]` is not applied. The exit code is 1 for
a violation, a void run, or a high level that commits no more than the low one.

`--level-seconds N` sets the measured time of each level (default 3). `--set`, `--variant`, `--seed`, `--report`,
`--server` and the other options for a local cluster work as in `run`. To compare two builds, alternate runs
with `--server`.

### Increments

```sh
build/bin/firmdb-bench increments --data-directory /dev/shm
```

Starts 3 sites of 3 replicas on 9 cores, with no added delay. Each transaction of its clients increments one of 3,333 rows (Zipf 0.6) on every site.
For each of `--rates`, it offers Poisson arrivals for 2 s, without and then with `RETURNING`, and prints the commits that were answered in full by their
deadlines, their latency, and the servers' CPU time for each. It replays all commits in the serial order, and exits with 1 if an answer, a returned value or a row is wrong.

### Shedding by live sensors

```sh
build/bin/firmdb-bench shed --sensor-hz 60
```

Starts 3 sites of 3 replicas, with round trips of 7.2 to 15 ms. A rule fires 1,000 times in 100 s, reads 60 unsynchronized feeder loads, and opens the
cheapest breakers that cover the excess. Each site runs an equally critical check of all breakers and loads at 60 Hz. The command replays
all commits, and exits with 1 for a wrong result or reading, or unless 99.9% of the firings commit with a p99 under 100 ms.

| Options, one run each at 3e78a13b on 32 vCPUs | Committed | p50, p99 |
|---|---|---|
| None | 1,000 | 62, 67 ms |
| `--sensor-hz 1` | 1,000 | 61, 67 ms |
| `--blind-writes`: the procedure does not read the breakers | 1,000 | 63, 85 ms |

### In simulated time

```sh
build/bin/firmdb-simbench bench/workloads/demo-medium.toml
bench/simulation/measure_cost.py bench/workloads/demo-large.toml
```

`firmdb-simbench` runs the same generator, checker and report on the [simulator](../docs/simulator.md), in one thread. The seed determines its
result. It injects the workload's faults, and counts leader changes, relays and recoveries. A unit of a node's work takes `--work-cost-us`.
`--imitate-servers` adds the real connections between sites, with their bandwidth and linger, and the pacing and syncs of a local cluster.

`measure_cost.py` runs it at a base level of even load, and with more readings, more checks and more actions. For each added one, it prints the CPU
time, allocations, messages and log bytes of leaders and followers, by directory of `src/`. Library code counts for its caller. The simulator,
the clients, the transport and the log files are excluded. It fails if a history has a violation, or a class is under 97% on time.

| Option | Effect |
|---|---|
| `--kinds action` | Adds only that kind of work. |
| `--instructions` | Counts instructions with callgrind, which is repeatable but slow. Needs `valgrind` at build time. |
| `--by file`, `--by function` | Finer rows. |

### Variants

`--variant` changes the application, to show whether a result holds for other kinds. It applies after
`--set`, in `run`, `cost` and `schema`. The history is checked as usual.

| Name | Change |
|---|---|
| `read-plan` | Each action first reads its amount and keys from `key_plan` at its origin. |
| `text-keys` | Keys are 25 bytes of text, and an action receives each key's site as another argument. |
| `update-rule` | `item` has an `ON UPDATE` rule that compares `OLD` with `NEW` and never fires. |
| `threshold-rule` | An `ON UPDATE` rule triggers `raise_alarm`, with the old and new value, when `used` reaches half of `limit`. Keys are drawn by their writes, and start so far below that value that 0.1% of all writes cross it. |
| `select-case` | Every action is a `guarded_update` that selects `used` and sets it by a `CASE`: from the same threshold on, it adds twice its amount. |
| `wide-shed` | Every 250 ms of the peak, a client runs `UPDATE item SET shed = $1 WHERE stage <= 2`, on half of all keys, at criticality 15. Each must be atomic, and 99% must deliver their last change within 150 ms. |
| `16-criticalities` | The classes are split evenly into 14, whose parts keep their deadlines and thresholds and share their weight. With checks and background work, every criticality is in use. |
| `fanout-1` | Each rule has one direct action. The action rate is unchanged, so there are more firing checks and more busy sensors. |
