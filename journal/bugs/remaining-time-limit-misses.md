# What still misses the time limit

The scripts are `kKnownMisses` in `tests/engine/fault_sweep_test.cpp`, which `faults_outlast_reserved_time.py` runs.

| Miss | Script | Why it stays |
|---|---|---|
| Several faults near one deadline | `FirstWitnessIsCut...`, `SecondWitnessIsLost...`, `EachDeciderHasAFault` | Each fault costs a detection or a relay, so no reserve covers every series. All three pass with `reserved_failover_count = 3`, and the last with 2. By the formula, reserving a relayed release for every transaction would take about 5 ms from the storm's 50 ms actions; I did not try it. |
| A very slow CPU | `HomeLeaderBecomesVerySlow` | A stall just under the election timeout ends in a heartbeat, and the next stall needs a whole timeout again. A handover after a long and then a short stall changed none of 14 failing seeds in 700: the second stall is already the long one. A handover after any single stall would end it, but would make each brief stall of a host a leader change. |
| Repeated packet loss | `LongPathsLosePackets` | Any number of copies can be lost. The script passes at 20% loss, and fails at 60%. |
| A slow relay | `OnlyARelayThatIsSlower...` | The outcome cannot arrive sooner than the relay carries it, and refusing all shorter deadlines refused trips without any fault. With a relay of 145 ms, timeouts from 130 ms are on time. I built a reserve for deadlines that can afford it, found no script that it changed, and removed it. |
| A restarted site waits for a dead neighbor | `SecondWitnessRestarts...` | That wait detects a rollback, which protects commits. |
| A timeout of a few milliseconds on slow disks | `HomeFailsOverWith8MsSyncsAndTimeoutsFrom1Ms` | See [the failed attempt](relays-miss-time-limit.md#what-remains). I made no other. |
| A client that is cut from its leader, with `nearest_sites` | `ClientIsCutFromLeader...` | The detour passes a follower at another location. Deadlines do not reserve it. Not attempted. |
| Elections without a failed process | `HomeReplicasStallInTurn` | Each replica stalls for 12 ms in turn, as on a host that lacks CPU time, so several failovers meet one deadline. |
| A failover with busy CPUs | `HomeFailsOverWithBusyCpus` | The reserve does not grow with the load. With 1 us more for each unit of work the script passes, and from 2 us it fails. Without the kill, it passes up to 4 us. |
| A leader that is cut only from its replicas, while the copy budget is exhausted | None: my script passed. Two of 6,000 dense seeds showed it. | [Other sites see no silence](failover-behind-a-queue.md). |

The other timing assumptions have no fix. A new leader cannot serve before it has applied the log and compiled the catalog, nor run SQL text before
compiling it. Only the leader knows a firing until its log write, so no other node can answer for it sooner than a failover.

## Simulator seeds

At 081f180, seeds 97000001 to 97005000 of all eight variants had six failures. I classified five only by their fault lists.

| Seed | Variant | Faults |
|---|---|---|
| 97000452 | `standard` | A handoff's site served nothing until 728 ms, and had started a new run while its neighbor was down |
| 97002354 | `two_faults` | Two cuts 13 ms apart |
| 97002551 | `dense_faults` | Leaders fail at all four sites, some repeatedly |
| 97004228 | `full_blocks` | Slow CPUs or pauses at all three leaders |
| 97000586 | `protection_schemes` | A location pauses while another replica of a shard is cut off |
| 97001627 | `protection_schemes` | A site is down, and a leader elsewhere was killed |

At 9d5bcfd, 40,000 `standard` seeds from 98000001 had four misses, which I did not trace. Three had several faults (98011569, 98022522, 98024037). In 98029500
all CPUs of one site were slow, and the notice of a handoff to it was late. Another 24 seeds failed the new check `P3.real_time_order`, which then overlooked
the handover of a leader with a wrong clock; I did not rerun them after its correction.

At c3764b9f, `signals` seed 1594 misses like 97000452. Site 0 has no leader, and the new leader of site 1 starts a run and waits 300 ms for it, so site 2 has no witness.
Site 1 had only lost its leader then. I did not trace why that started a run; three of its five replicas had lost power over a second earlier.

Ordinary seeds find few misses. A denser `one_fault`, with only blind writes every 60 to 400 us, failed 18 of about 7,000 seeds at 413d639. With longer round trips
and most of the fixes it failed 8 of 6,000: four slow CPUs, two leaders cut from their replicas, a participant cut from two deciders,
and a first witness that lost power while home [awaited its reply](revocation-collides-with-recovery.md). So a single fault can
still miss by a few milliseconds at such a load.

## Benchmarks

One quiet 32-vCPU machine. Steal time is for all CPUs. The runs of a row are consecutive, except those of 413d639.

| Engine | Workload | Seeds | Violations | Leader changes | Top class, % | p99, ms | Steal, s |
|---|---|---|---|---|---|---|---|
| 413d639 | `leader_faults` | 31000, 31006 | 0, 22 | 4, 4 | 99.995, 99.693 | 30.7, 51.7 | 0.9, 0.8 |
| 413d639 | `site_pause` | 31001 | 0 | 2 | 100 | 26.5 | 0.5 |
| 413d639 | `partial_partition` | 31002 | 0 | 0 | 99.991 | 32.4 | 1.4 |
| 413d639 | `split_cascade` | 31003, 31007 | 0, 0 | 0, 0 | 100, 100 | 30.1, 30.7 | 0.7, 1.7 |
| 413d639 | `tight_guards` | 31004 | 0 | 0 | 100 | 36.7 | 3.7 |
| 413d639 | `demo-large` | 31005 | 0 | 0 | 100 | 25.6 | 0.1 |
| 413d639 | `leader_faults` with six kills instead | 31006, 31008, 31010 | 0, 0, 0 | 3 each, in surviving processes | 99.988, 99.990, 99.995 | 32.6, 31.9, 32.5 | 12.1, 1.6, 5.1 |
| Fixed | `storm` | 33000 to 33002 | 0, 0, 0 | 0, 0, 0 | 100 each | 28.1, 26.8, 27.2 | 0.4, 0.4, 0.5 |
| Fixed | `leader_faults` | 33010 to 33012 | 0, 0, 0 | 4, 4, 4 | 99.998, 100, 99.998 | 28.7, 28.9, 28.4 | 0.3, 0.4, 0.9 |
| Fixed | `site_pause` | 33020 to 33022 | 0, 0, 0 | 2, 2, 2 | 100 each | 27.4, 27.1, 27.9 | 1.0, 0.6, 0.6 |
| Fixed | `partial_partition` | 33030 to 33032 | 0, 0, 0 | 0, 0, 0 | 100 each | 32.5, 32.7, 32.3 | 0.5, 0.9, 1.0 |
| Fixed | `demo-large`, which `make demo` runs there | 33040 to 33042 | 0, 0, 0 | 0, 0, 0 | 100 each | 26.3, 25.7, 26.4 | 0.1 each |
| 4b1b08d | `leader_faults` | 31006 | 0 | 4 | 99.986 | 33.2 | 5.7 |

"Fixed" is 9d5bcfd with [the return to the leader's CPU](leader-stays-on-shared-cpu.md). `split_cascade` and `tight_guards` were not run on it. The storm took 339 to 340 us of CPU for each action.
In the failing run, 21 answers and one lock were late after the kill at site 6; the six that were printed, by 2 to 6 ms. Eighteen further kills did not repeat it,
so it is untraced. `HomeFailsOverWithBusyCpus` has the same trigger and effect, but nothing shows that it has the same cause.
