# The release's goals, and what was measured

Each table has every goal of one piece of work. Shares are on time, from the top class down. A figure is from one run on a quiet machine unless it says otherwise.
"Loaded" marks a host with more runnable threads than cores, and "simulated" marks simulated time. A dash means that 974354f has no figure or lacks the feature.

"Met" is **Yes** if the figure reaches the goal, **No** if it does not, **Partly** if only some of the row's conditions hold, and **Unknown** without a measurement.
A goal's required number of runs has its own row.

## Wrong actions and losses

| Goal | At 974354f | Measured | Met | What stands in the way |
|---|---|---|---|---|
| Idempotency keys replace the retry inference, and each failure that is not retried is reported | 3,542 lines of inference | Built, and the inference is deleted ([journal](idempotency-keys.md)) | Yes | |
| Episodes in stored data neither repeat a write nor drop a failure | - | One that may have written starts nothing, and reports its failures; tested on the data of earlier releases | Yes | |
| `DELETE` retires sensors, with their episodes and expiry timers | Refused; one removed sensor aborted 50 of 50 checks | Built; `rules_removed_sensors_block_checks.py` | Yes | |
| Expired readings free their memory, and count against no limit of a query that skips them | 459 bytes counted; 20,001 dead sensors aborted each check | Under a third of 168 bytes counted; `is_fresh` does not visit them | Partly | Resident memory did not fall within 12 s of a million sensors' expiry ([journal](sensor-store.md#cost)). |
| A failed sensor never vanishes from a sum without an error that names it | - | A released reading keeps its key; simulator variant `sensor_retirement` | Yes | |
| Checks that find nothing, and less critical events, are evicted first | A trip was evicted in 261 s | Built; `history_checks_evict_trip_event.py` | Yes | |
| A cursor names its tables, and keeps their changes up to a limit, with a warning | A command was evicted in 10 s | Built; `client_bulk_load_evicts_command.py` | Yes | |
| `firmdb explain` looks in the event log | No | Built ([journal](event-log.md#what-a-full-log-evicts)) | Yes | |
| A stall is not taken for a clock step | Two false steps of 20 ms in `DelayedProbeTest` | Error under 0.2 ms, simulated; the original run was not repeated ([journal](clock-steps.md#a-delay-that-looked-like-a-step)) | Yes | |
| A sample that is published again after a restart is fresh | Ignored as a duplicate | Stored again ([journal](sensor-store.md#a-sample-that-is-published-again)) | Yes | |
| The other wrong actions, and the two wrong results of `sum(bigint)`, are fixed | Open | Those are fixed | Yes | |
| No known issue is a wrong action or concerns retries | 9 about retries | Two wrong actions are [listed](../docs/known-issues.md#wrong-actions), and one missed action that follows a failed child | No | One program shape can still act twice: two stages that are always triggered, of which one always fails ([journal](idempotency-keys.md#a-probe-whose-child-fails)). |
| Each fix has a test that failed without it | - | Each fix above has a test; not all were run again on 974354f | Partly | |
| The five retry rules hold in 20,000 new seeds | - | No safety violation in 20,000 seeds of the release; 6 missed a time limit ([journal](simulator.md)) | Yes | |
| An independent test on real processes finds no wrong action | - | It found six defects, which are fixed | No | The journal records no such test without a finding ([journal](idempotency-keys.md#what-was-built)). |
| The changelog has the upgrade steps, and retries take under 400 words | - | [Present](../CHANGELOG.md); 376 words | Yes | |

## The top class on ordinary machines

| Goal | At 974354f | Measured | Met | What stands in the way |
|---|---|---|---|---|
| One command reports where the time goes, and the bare commit with two log writes | Separate tools | `firmdb-bench run` ([journal](time-table.md)) | Yes | |
| `contended_hosts`: 99.9%, lowest class 99%, at most 10 late | 96.9%, 79%, 37 late | 99.69 to 99.82%, 97.7 to 99.9%, 18 to 28 late (4 runs) | No | In the simulator, 22 of 44 remaining misses are commits that are answered late, after two log writes ([journal](reserve-under-stalls.md#what-stands-in-the-way)). |
| `short_deadlines`: 99.9%, on at most 1.2 times the storm's cores | 80.9%, 14.6 cores | 99.446, 99.903 and 99.953%, on 10.1 cores against 8.6 to 9.4; 75.6% with 3.5% of steal | Partly | Two runs had an election; the worst quiet one is not traced ([journal](release-measurements.md)). |
| `three_centers` passes: 99.8% of the eligible | 2% | Fails, with 96.758% of the offered | No | The control point is 25 ms after the reading, and votes have a p99 of 23 ms ([journal](commit-path.md#three-centers)). |
| `noisy_hosts` passes | Lowest class 94% | Passes: 100 / 99.98 / 99.99 / 100% | Yes | |
| `storm` on 36 machines: 99.99%, or twice the limit's misses | 98.4%, limit 99.6% | 96.91 and 99.53%, limits 99.32 and 98.95% | Partly | Met in one of two runs. Hops and log writes are sequential, and each can meet a stall ([journal](time-table.md#the-release-at-full-size)). |
| `growth` on 96 machines: 99.9%, or twice the limit's misses | 77.3%, limit 99.7% | 79.4 and 77.8%, limits 95.4 and 96.8%; 93.5% with a limit of 98.3% at 0006773c | No | The median leader stalled 12 to 14% of the time, and the last 50% ([journal](time-table.md#the-release-at-full-size)). |
| Half the datagrams | 143,000/s in the storm | 3% fewer | No | Each top-class event needs about 18 urgent messages, and two designs saved 15% together ([journal](datagram-count.md)). |
| No violation in `leader_faults` | - | None in 3 runs | Yes | |
| No violation in `site_pause` | - | None | Yes | |
| No violation in `partial_partition` | - | None | Yes | |
| No violation in `split_cascade` | - | None | Yes | |
| No violation in `lossy_wan` | - | One late answer in 2 runs | No | Not traced. |
| The defaults reach these figures | - | The runs above use the defaults | Partly | The misses above. |
| Each protocol change is modeled in Spin first | - | The early vote is in `spec/election.pml`; the later changes only move timers or repeat a message | Yes | |
| The simulator has stalls of this kind | No | Built ([journal](stalls.md#reproducing-it-in-simulated-time)) | Yes | |
| Dead hosts cut no leader off, and a metric counts send errors | 23 of 621 calls failed | 0 of about 1,130 (3 runs, loaded; [journal](sockets.md)) | Yes | |
| No disk flush runs inside `io_uring_submit` | 3 to 6 of 19,200 submissions blocked | 0 (5 runs, loaded; [journal](log-storage.md#a-submission-that-blocks)) | Yes | |
| MTU probes are not fragmented, and one path's error affects no other | 18,802 fragments | 0 ([journal](sockets.md#fragmented-probes)) | Yes | |
| A client follows a host's new address | Kept the old one for 30 s | Fixed ([journal](bugs/client_keeps_moved_host_address.md)) | Yes | |
| Reordered records are not counted as forgeries | 24 of 24 rejected | 0 of 24 ([journal](record-layer.md)) | Yes | |
| The goals hold in three runs on one machine, and two on separate machines | - | See the rows above | No | |
| The journal has each change's own gain | - | [Stalls](stalls.md), [the commit path](commit-path.md) and [the reserve](reserve-under-stalls.md), mostly simulated | Yes | |

## Shedding past any limit

| Goal | At 974354f | Measured | Met | What stands in the way |
|---|---|---|---|---|
| One rule replaces the cases of each queue | Five levels of admission | [Credits](credits.md); the limit of open transactions and the restart budget are deleted | Yes | |
| 99.9% of the trips beside 2 and 10 times the readings, and with a million sensors | 0 to 9% | 100% in `readings` and `sensors` | Yes | |
| 5,000 publishers, with 99.9% of the trips through a leader's death | Down at 1,000 | 2,461 of 2,461 (loaded) | Partly | If a replica leads 1 s after its restart, nearly all trips are missed for at least 14 s ([journal](many-clients.md#a-restarted-replica-that-leads)). |
| 5,000 idle clients take under 5% of a core | 0.76 cores for 1,000 | 0.04 to 0.06 cores (loaded) | Partly | Each client's Hello, once in 6 s, wakes a cold thread ([journal](many-clients.md#measurements)). |
| Beyond a stated limit, clients get a clear refusal | The handshake did not finish | Built ([journal](many-clients.md#the-limit)) | Yes | |
| `overload` passes: 99.9% and 50%, none late | Second class 1% | 99.97 to 99.995% and 10.5 to 22.7%, 0 to 3 late (4 runs) | No | On its 12 shared CPUs, the second class had 57% only with 291 late answers and 6 elections ([journal](credits.md#on-real-processes)). |
| `capacity` at 200,000/s on 18 sites sheds nothing while cores idle | 100 / 27 / 7 / 4% | 99.999 / 99.6 / 93 / 79% (0006773c) | No | Waits for a CPU remove the lower classes' credits, and a milder policy left the top class of `overload` 95.9% ([journal](cpu-placement.md#shedding-on-shared-cpus)). |
| `hub` on one shard: none late, and the top class commits at the shard's capacity | 360,000 late | None late; 4,700 commits/s of 11,000 (simulated) | Partly | The readings and the other classes' refusals take the rest of the thread ([journal](credits.md#what-remains)). |
| 300 read-then-write actions/s on one row: at least 30/s, most critical first | 0/s | 115/s with a third of them at the row's site; 25/s from other sites only (simulated) | Partly | A remote holder keeps the lock for four round trips of 10 ms ([journal](returned-values.md#lock-queues)). |
| Long checks and distinct literals keep 80% of their peak | 0 commits | `programs` 82 and 76%, `statements` 97 and 96%, at 2 and 10 times | Partly | `programs` at 10 times is not traced. |
| 40,000 silent sensors take a bounded share | 75,000 firings/s | A quarter of the credits (`SilentSensorTest`, simulated) | Yes | |
| 256 subscribers take under 20% of the leader | 84% | 29 to 34% (4 runs, loaded) | No | In those runs the trips alone took 16%, and each delivered change 2.5 to 3.3 us ([journal](stream-pacing.md#many-subscribers)). |
| One command overloads each resource at 2 and 10 times | - | `firmdb-bench overload`, with 15 rows | Yes | |
| Each row keeps 99.9% of the trips | - | All but `clients`, which had 86.6 to 100% (3 runs) | No | Its trips share a first-in, first-out socket with the flood ([journal](credits.md#the-table)). |
| Each row keeps 80% of its peak goodput | - | At 2 and 10 times: `sensors` 71, 66%; `expiries` 56, 13%; `programs` 82, 76%; `clients` 59, 98% at worst; the others at least 85% | No | Releasing and reactivating sensors takes 31% of the thread ([journal](event-throttle.md)). |
| No row has a late answer | - | Only `clients`, with 9 in one of 3 runs | No | That run had three elections. |
| Each row recovers within 1 s | - | All but `expiries`, with 1.2 s | No | Its waiting events drain for longer, and some firings fail meanwhile ([journal](event-throttle.md#expiries)). |
| Deterministic versions run in the simulator | - | `credit_test.cpp`, `admission_level_test.cpp`, `publish_overload_test.cpp` | Partly | The client's request limit has no simulator variant. |
| No known issue about slow nodes, starved classes or narrow links | Open | Those about slow nodes and narrow links [remain](../docs/known-issues.md) | No | Each session has its own congestion window, so three shards overfill a link of 4 Mbit/s ([journal](shard-clients.md#open-shards-on-one-narrow-link)). |
| The table holds in three runs | - | 23 of 30 steps passed in one run | No | The rows above. |
| `storm` and `contended_hosts` are no worse | 100%; 96.9% | 100%; 99.69 to 99.82% | Yes | |
| `docs/overload.md` and `docs/scheduling.md` have half their length | 3,730 words | 1,845 | Yes | |

## Shards and cost

| Goal | At 974354f | Measured | Met | What stands in the way |
|---|---|---|---|---|
| A single-thread cost benchmark | - | `bench/simulation/measure_cost.py` | Yes | |
| All features and both clients work with several shards, which can run on different machines | One shard | Built ([engine](shards.md), [clients](shard-clients.md)); not timed on different machines | Yes | |
| `firmdb-bench run` has `--shards` and `--shard-keys`; the simulator draws shards and fails whole machines | - | Built | Yes | |
| `hub` passes at 100,000 actions/s | Under 20,000 | Passes at 150,000 on 8 shards | Yes | |
| `hub` passes at 250,000 | Under 20,000 | Top class 99.957 to 99.999%, lowest 48 to 78%, checks 60 to 64% (4 runs) | No | Its eight leaders are 94% busy, and no function but `memmove` has over 2.7% ([journal](send-thread.md#what-stands-in-the-way)). |
| 4 shards take 3.2 times the actions and readings of one | - | 3.3 and 4 times (simulated); 62,500 actions/s on processes (038edb19) | Yes | |
| `capacity` passes at 320,000, and then toward 500,000 | 112,000 | 99.998 / 98.6 / 44 / 8% at worst (3 runs); at 160,000 the lowest class has 98.9% and the checks 93% | No | The hot sites' leader threads saturate ([journal](send-thread.md#result)). |
| `national_phasors` passes, and its schema loads | 92% of the checks, p99 44 ms, void | Passes, with a p99 of 34.9 ms | Yes | |
| One more action: 25 us | 57 us | 48.8 us | No | A leader's profile has over a hundred parts of 0.1 to 0.8 us, and the remaining ideas sum to a tenth ([journal](action-cost.md#what-stands-in-the-way-of-25-us)). |
| At a fan-out of 1: 40 us | - | 198 us with its check, against 199 before (loaded) | No | A batch of one child shares nothing, and its check and firing cost more than its writes ([journal](action-cost.md#result-and-what-remains)). |
| A check of 6 readings: 12 us | 35 us; 22 to 23 in the alternating runs | 22 to 27 us (3 runs, loaded, without LTO or a profile) | No | The kernel and encryption take 24%, and no function over 3.1% ([journal](read-batches.md#what-stands-in-the-way)). |
| A join of 200 readings: 200 us | 1,712 us; 690 to 750 in the alternating runs | 380 to 460 us (the same runs) | No | It evaluates each key in both runs of the program ([journal](read-batches.md#what-stands-in-the-way)). |
| One more reading: 3 us | 14 us | 6.6 to 7.6 us (4 runs, loaded) | No | The leader wakes and replies for each request of 17 readings; the engine itself takes 1.7 us ([journal](sensor-store.md#cost)). |
| The idle cluster: 2.5 cores | 3.5 | Not measured | Unknown | |
| The storm's peak: 6 cores | 11.1 | Not measured at the peak; 8.6 to 9.4 over a whole run, against 10.3 to 10.7 | No | The cost of an action, above. |
| 100 expression rules: 3 us a reading | 17 us | 3.6 us, with the idle time (loaded) | No | A plain threshold took 1.6 us in the same measurement ([journal](condition-graph.md)). |
| Increments: 500,000/s, with the benchmark in the project | 150,000 to 261,000/s | 249,000/s with `firmdb-bench increments`; 277,000 on another host at 0006773c | No | A leader would have 2 us for each, and no phase takes over a fifth of its time ([journal](returned-values.md#the-cost-of-a-clients-call)). |
| 20 million rows: restart in 20 s | Over 305 s | 20.2 s | No | A row costs 1.2 us, mostly cache misses in the hash index ([journal](large-state.md#where-a-restart-and-a-rebuild-spend-their-time)). |
| Rebuilding a replica: 30 s | 122 s | 22.4 s | Yes | |
| Longest stall: 2 ms | 139 ms or more | At most 20 ms | Unknown | That gap between commits includes their latency, and the stall itself was not measured ([journal](large-state.md#result)). |
| A row of 36 bytes takes 150 | 330 | 146 on a follower, 158 on the leader | Partly | |
| `DROP TABLE` frees all rows | 1% in 25 s | All within 25 s | Yes | |
| The storm's top-class p99 does not rise | 28.9 ms | 26.1, 27.0 and 30.8 ms, against 27.9, 41.5 and 29.0 in alternating runs | Yes | |
| The goals hold in three alternating runs against 974354f | - | Six workloads were run so ([journal](release-measurements.md)) | No | The misses above. |
| 20,000 new seeds with 1 to 4 shards have no safety violation | - | None in 20,000 ([journal](simulator.md)) | Yes | |
| An islanded site with several shards commits its local trips | - | `IslandedSiteCommitsLocalTripsAcrossItsShards` | Yes | |
| The journal has each change's own gain | - | [Actions](action-cost.md), [checks](read-batches.md), [readings](sensor-store.md) | Partly | The changes for [large state](large-state.md#result) and two for the [send thread](send-thread.md#three-further-changes) were not measured apart. |
| If time remains: add a shard to a running site, and move ranges | - | Not built | No | The shard map has no version ([journal](shards.md#the-map)). |

## Transactions that read

| Goal | At 974354f | Measured | Met | What stands in the way |
|---|---|---|---|---|
| Increments with `RETURNING`: 80% of the rate without | 13,000/s | 80% | Yes | |
| The same: at least 250,000/s | 13,000/s | 200,000/s; 227,000 on another host at 0006773c | No | The leaders are saturated, and such a call takes 14% more of their time ([journal](returned-values.md#the-cost-of-a-clients-call)). |
| One `float8` row: 30,000/s | 30/s | 74,999 of 75,000 at 30,000/s (loaded, with an election timeout of 100 ms) | Yes | |
| `update-rule` passes, on at most 1.25 times the CPU | 91 / 63 / 30 / 5% | Passes, on 9.6 cores against 9.6 (8621741e) | Yes | |
| New variants `threshold-rule` and `select-case`: 45,000/s on time | - | Both pass at 50,000/s (8621741e) | Yes | |
| A check, a plan and updates: 60 us | 157 us; 177 to 227 in the alternating runs | 147 to 190 us (3 runs, loaded, without LTO or a profile) | No | Reading the plan is 15% of the instructions, and the rest is the commit ([journal](timestamp-locks.md#a-check-a-plan-and-updates)). |
| A shed of 20,000 rows: 99 of 100 within 150 ms | Refused | 79 of 80 (2 runs) | No | One shed restarted for an untraced reason, and then missed its control point ([journal](wide-transactions.md#what-remains)). |
| Beside it, no election and 99.9% of the top class | - | None, and 100% (2 runs) | Yes | |
| Read 60 live loads, then open breakers: 99.9% of 1,000, p99 under 100 ms | Never at 60 Hz; 1 to 4 of 12 at 1 Hz | 1,000 of 1,000 in each of three cases, p99 67 to 85 ms (3e78a13b) | Yes | |
| Ordinary SQL, and the history checker verifies each returned value and branch | - | Built ([values](returned-values.md), [branches](speculative-guards.md#checks)) | Yes | |
| Property tests compare the new paths with the interpreter | - | `speculative_differential_test.cpp` | Yes | |
| Spin and the simulator cover the changed protocol | - | Four searches with 11 mutations; variant `live_sensors` ([journal](timestamp-locks.md#checks)) | Yes | |
| An error for a conflict or a changed reading names the row or sensor | No | Built | Yes | |
| `EXPLAIN CALL` shows intents, guards, reads and round trips | - | Built ([journal](speculative-guards.md#explain)) | Yes | |
| The goals hold in three runs | - | One or two runs each | No | |
| 20,000 new seeds have no safety violation | - | None in 20,000 of the transaction variants ([journal](simulator.md)) | Yes | |
| The plain storm is no slower | 9.8 to 10.4 cores | 8.6 to 9.4 cores against 10.3 to 10.7, in alternating runs | Yes | |
| The journal has each design that was tried | - | The four files that this table links | Yes | |

## Operations without stopping protection

| Goal | At 974354f | Measured | Met | What stands in the way |
|---|---|---|---|---|
| `firmdb upgrade status` and `finalize`, with a revert and state digests | The cluster stops | Built; no mismatch in over 168,000 simulated digests ([journal](rolling-upgrade.md)) | Yes | |
| `firmdb replica add`, `remove` and `move`, modeled first with empty and old disks | Fixed replicas | Built; the model found a lost commit in the old protocol ([journal](membership.md)) | Yes | |
| `firmdb site recover` from a replica, a backup or nothing, with `--dry-run` and `--accept-loss` | The cluster must be rebuilt | Built ([journal](site-recovery.md)) | Yes | |
| DDL survives the loss of any one center | Needs site 0 | Built ([journal](control-shard.md)) | Partly | It needs a control site of three more nodes, which is not the default. |
| `firmdb site retire` | - | Not built | No | Not started. |
| Each command shows progress, can be repeated, and refuses an unsafe step | - | Built | Partly | New nodes that crash just after their first election block a recovery until they are emptied ([known issues](../docs/known-issues.md#outages)). |
| `firmdb status` and the dashboard show versions, members, operations and a nearly full disk | No | Built | Yes | |
| A slow `COPY TO` keeps its snapshot | Lost it | Fixed | Yes | |
| An upgrade, a revert and the finalization keep 99.99%, with no violation | - | 99.966%, 75 late answers | No | All misses are in two bursts at every site at once, whose cause is not established ([journal](rolling-upgrade.md#results)). |
| 3 to 5 replicas and back, and a move, keep 99.99% with no violation | - | 100% and none, in each (898487e4) | Yes | |
| A rule changes within 1 s of the loss of site 0 | Impossible | 510 to 526 ms (8 runs on a small cluster, loaded) | Partly | Not measured on 36 processes under the storm ([journal](control-shard.md#results)). |
| The site serves within 10 s of loading its backup, and no unrelated trip is missed | - | 1.3 s, and the run passes (9ca6e28b) | Yes | |
| The report lists exactly the half-lost commits | - | All 10,957 matched the history (9ca6e28b) | Partly | It still lists a commit that changed no row at a site that is lost just after that commit ([journal](site-recovery.md)). |
| The simulator runs these operations among its faults, with no safety violation in 20,000 new seeds | - | 3 in 20,000: one fixed, one of the checker, and one open | No | A backup has no outcomes, so a recovery of both witnesses can abort a committed transaction ([journal](simulator.md)). |
| `docs/operations.md` has one short procedure for each | - | All but retiring a site | Partly | That command is not built. |

## Signals and field protocols

| Goal | At 974354f | Measured | Met | What stands in the way |
|---|---|---|---|---|
| History, with aligned frames and `last_known()`, through a failover | - | Built ([journal](history.md)) | Yes | |
| Five window functions at constant cost, unknown in a gap; `exp`, `ln`, `stddev`, `regr_slope` | - | Built ([journal](windows.md)) | Yes | |
| Settings from a table, delayed steps, and arrays | - | Built ([settings](windows.md), [steps](delayed-steps.md)) | Yes | |
| `firmdb connect c37118`, with a simulated unit that tshark checks | - | Built, without CFG-3 or multicast; no real device was tried ([journal](connectors.md#c37118)) | Yes | |
| `firmdb connect mqtt`, with a cursor and a standby, tested against mosquitto | - | Built ([journal](connectors.md#mqtt)) | Yes | |
| Python publishes without blocking | Lost 69 to 92% of the samples | `queue_readings`: 180,000 of 180,000 (loaded; [journal](python-feeds.md)) | Yes | |
| An event keeps the history before its trip, exports it as CSV and COMTRADE, and the dashboard plots it | - | Not built | No | Not started. |
| `firmdb replay` | - | Not built | No | Not started. |
| Secondary indexes and `UNIQUE` | 0.3 to 0.9 s for one row of a million | Not built | No | Not started. |
| `ALTER TABLE ... RENAME` | - | Not built | No | Not started. |
| Malformed input gets an error and a metric, and costs no other device's samples; the parsers are fuzzed | - | Built; `tests/fuzz/connector_fuzzer.cpp` | Yes | |
| Four example schemes do not trip over 60 s of noise, and trip once within a frame of the analytic time | 17 false firings in 10 s | All four do (simulated) | Yes | |
| One command runs simulated units through to an MQTT command, and prints the latency | - | `make demo-connectors`: a median of 3.3 to 3.6 ms with 10 units (3 runs at bc05fa4f) | Yes | |
| One connector takes 1,000 units at 60 frames/s on one core, and adds under 1 ms at p99 | - | UDP: 54 to 58% of a core, at most 1 ms. TCP: 78 to 79%, at most 20 ms (3 runs each at bc05fa4f) | Partly | A row over TCP costs 11 to 12 us, of which `recvmsg` takes 28% ([journal](connectors.md#speed)). |
| Three windows on 250,000 readings/s cost under 0.3 us a reading each | - | 0.14 to 0.25 us (2 runs, loaded; [journal](windows.md#cost)) | Yes | |
| Tables without history are no slower | - | 5,295 instructions for a reading against 5,285, and 76,403 for a check against 76,003 ([journal](history.md#measurements)) | Yes | |
| The simulator checks windows and delayed steps against a model, through failovers | - | Variant `signals` | Yes | |
