# `overload.toml` had elections and late answers without a fault

**No longer seen on a quiet host, and open on a busy one.** The goal was three consecutive runs without a violation or a leader change, which [d0923b8 met](#runs-of-the-second-fix-on-a-quiet-host).
Three later runs had no violation and one leader change.

- **Found by:** the model that ran the reference workloads.
- **How it showed:** 36 nodes on 12 CPUs had 1 to 6 leader changes and 63 to 306 late or unknown answers in each run of 825fe29.
- **Trace:** A temporary patch logged each interval of over 8 ms between a leader's sends, with the thread's CPU time and run-queue wait. In 144 of 153 such
  intervals of one run, the thread mostly waited for a CPU, for up to 18 ms. Two were mostly its own work. With 20 CPUs there was no violation.
- **Causes:**
  1. The CPU shortage is a mean over 250 ms, so the first burst was admitted whole. The late answers that I inspected in the runs with few or no leader changes had started in its first 80 ms.
  2. A starved leader handed over to a follower that waits for the same CPUs.
  3. A leader that waits over 10 ms for a CPU is replaced. This remains.
- **Fix:** The launcher passes `--shared-cpus` if leaders get no CPUs of their own. One long wait then shows a full shortage for 200 ms, and a wait
  for a CPU counts as load that a handover would only move. A node with its own CPUs is unchanged.
- **Tests:** `launcher.CpuPlanTest.TellsTheNodesIfLeadersShareTheirCpus` and `net.IterationPacerTest.ReportsABurstsFirstLongWait` cover the parts. They
  use the new interface, so they were not run on the old code. No test covers the handover. The script
  `stress_shared_cpus_answer_late` is for what remains; it has run only on a busy host, where it failed.
- **Cost:** On shared CPUs, a stall also stops redundant copies and limits open transactions for 200 ms.

## Runs

`firmdb-bench run overload.toml --runs 1` on an otherwise idle machine with 32 vCPUs, all with the tracing patch. Each violation is a
timeliness violation. Cells are seeds 16, 17 and 18, as far as they were run. Every run missed the second class's 50%; the final ones had 29 to 35%.

| Build and variant | Violations | Leader changes | Top class on time, % |
|---|---|---|---|
| 216ba88 | Output lost, 242 | Output lost, 7 | Under 99.9, 99.14 |
| 216ba88, 30 ms election timeout | 204 | 3 | 97.43 |
| 216ba88, 1 ms time slice | 1,319 | 10 | 98.71 |
| 9a49ab3, which charges firings to the poll | 28 | 2 | 99.91 |
| The same, leaders at nice -10 | 129 | 4 | 99.43 |
| The same, leaders under `SCHED_RR` | 159,990 | 196 | 2.63 |
| The same, leaders pinned | 12 | 0 | 99.96 |
| The same, all nodes pinned | 12,876 | 56 | 68.28 |
| The same, 128 open transactions in a shortage | 78 | 4 | 99.69 |
| The same, 30 ms timeout without its reserve, no handovers | 33 | 0 | 99.93 |
| The same, 20 CPUs | 0 | 0 | 99.89 |
| **With the fix** | **1, 0, 4** | **1, 1, 0** | 99.99, 99.99, 99.91 |
| The same, top class limited to twice the others' | 2, 1, 2 | 2, 0, 1 | 99.70, 99.84, 99.89 |
| The same, leaders pinned on 11 CPUs | 0, 1 | 0, 0 | 100, 100 |
| The same, leaders pinned on 12, one on the disk's interrupt CPU | 337, 2,319, 1,066 | 11, 12, 19 | 97.96, 93.98, 98.05 |
| That, with the lower limit of the top class | 1,455, 3,258, 13,541 | 15, 16, 68 | 95.90, 94.97, 73.37 |

I left the pinning out because it had three full runs, and was far worse on a wrong CPU.
I had expected priorities to help; they did not.

Only the first burst, in 3 s runs of 9a49ab3 with seeds 17 to 19:

| Variant | Violations | Leader changes |
|---|---|---|
| None | 77, 42, 24 | 4, 1, 1 |
| Leaders pinned | 52, 45, 9 | 1, 0, 0 |
| Pinned, shortage always 1 | 0, 0, 0 | 0, 0, 0 |
| Pinned, shortage 1 after two long waits | 4, 0, 1 | 1, 0, 1 |
| Pinned, after one long wait, lower limit of the top class | 0, 0, 1 | 0, 0, 0 |
| Not pinned, shortage always 1, that limit | 0, 1, 0 | 0, 1, 0 |

`one_site_storm.toml` had no violation, no leader change and a `shedding_order` of 0 in one run of 216ba88 and one with the fix. Both missed its goals for the
two lowest classes (36% and 5 to 6%) and for the checks.

## Second attempt: leave the CPUs to the top class

A patch counted the leaders' **gaps**, which are over 7 ms between two polls. Cells are seeds 16, 17 and 18 on c35dd94, on an idle machine with 32 vCPUs.
"Limit" is that of the open transactions in a full shortage, for the lower classes and for the top class; it was 512 and 4,096. "Batch" runs followers under `SCHED_BATCH`, and
"slice" gives leaders a time slice of 0.7 ms.

| Variant, cut to 7 s | Violations | Leader changes | Gaps |
|---|---|---|---|
| None | 0, 0, 0 | 0, 1, 0 | 11, 20, 20 |
| Leaders pinned | 1, 0, 1 | 0, 0, 1 | 13, 6, 10 |
| Leaders on two CPUs each | 0, 6, 1 | 2, 0, 1 | 31, 33, 29 |
| Pinned, limit 512 and 1,024 at any load | 0, 0, 1 | 0, 0, 0 | 9, 3, 11 |
| Batch, slice | 0, 1, 0 | 1, 0, 0 | 12, 10, 4 |
| Pinned, batch | 0, 0, 0 | 0, 0, 0 | 3, 8, 10 |

| Variant, whole runs | Violations | Leader changes | Gaps | Top class on time, % | Second class, % |
|---|---|---|---|---|---|
| Batch, slice, limit 512 and 1,024 | 0, 3, 11 | 1, 0, 2 | 77, 105, 106 | 99.92, 99.81, 99.74 | 22, 19, 23 |
| The same, pinned | 1, 2, 4 | 0, 0, 0 | 52, 61, 49 | 99.92, 99.88, 99.72 | 27, 27, 24 |
| That, with the limit at any load | 0, 0, 5 | 1, 0, 1 | 69, 32, 46 | 99.77, 99.83, 99.92 | 18, 26, 27 |
| Limit 32 and 4,096 | 13, 0, 0 | 1, 0, 0 | 78, 13, 6 | 99.40, 100, 100 | 0.6, 0.7, 0.7 |
| The same, pinned, batch | 0, 0, 0 | 0, 0, 0 | 4, 1, 1 | 99.99, 100, 100 | 0.9, 1.5, 1.3 |
| Limit 128 and 4,096, pinned, batch | 0, 0, 1 | 0, 0, 0 | 0, 3, 4 | 100, 100, 100 | 3.3, 4.8, 4.3 |

During the three runs of seed 16 in the last three rows, the vCPUs waited 15 s for the host, against 0.5 s for the other seeds.

- **Cause:** Admission gave every idle CPU cycle to the second class, so the CPUs stayed saturated for the whole storm. I had expected placement to be enough; it only halves the gaps.
- **Fix:** On shared CPUs in a full shortage, a top-class transaction counts 16 times against the lower classes. That resembles the limit of 32, but does not refuse them
  while the top class is idle. Pinning stays out, because a leader could not leave a CPU that another program occupies.
- **Test:** `sched.LoadControllerTest.OnSharedCpusABusyTopClassLeavesNothingToTheOthers`. It uses the new interface, so it was not run on the old code.
- **Cost:** In this storm, the second class falls from about 30% to under 1%. Nodes with their own CPUs are unchanged.
- The first runs of the fix itself met a contended host, on which the vCPUs waited 278 to 1,149 s in each pair of runs. They prove nothing.

| On that host | First seed | Second | Third |
|---|---|---|---|
| `overload.toml`: violations, leader changes | No report | 181, 20 | No report |
| `one_site_storm.toml`: the same | No report | 43, 38 | 1,278, 37 |

## Runs of the second fix on a quiet host

At d0923b8, on 32 vCPUs that waited under 0.5 s for the host in each run. All still fail their files' goals for the lower classes.

| Workload | Seed | Violations | Leader changes | On time, % of offered, from the top class down | `shedding_order` |
|---|---|---|---|---|---|
| `overload.toml` | 16 | 0 | 0 | 100.000 / 1.3 / 0.3 / 0.2 | 0 |
| `overload.toml` | 17 | 0 | 0 | 100 / 1.1 / 0.2 / 0.2 | 0 |
| `overload.toml` | 18 | 0 | 0 | 100 / 1.1 / 0.3 / 0.3 | 0.0005 |
| `one_site_storm.toml` | 21 | 0 | 0 | 99.999 / 99.7 / 41.5 / 5.2 | **0.022**, against a limit of 0.01 |

That inversion is between the two lowest classes, in the second after the storm. That second has about 300 actions of the higher one, so the 8 to 14 children of a single
parent exceed the limit. I did not trace it.

At 4b1b08d, where [waiting calls no longer count](stress_waiting_top_class_refuses_all.md), on another instance of that machine:

| Workload | Seed | Violations | Leader changes | On time, % of offered, from the top class down | Top p99, ms | Wait for the host, s |
|---|---|---|---|---|---|---|
| `overload.toml` | 16 | 0 | 1 | 99.890 / 0.9 / 0.2 / 0.2 | 66.5 | 8.6 |
| `overload.toml` | 17 | 0 | 0 | 99.966 / 1.0 / 0.2 / 0.2 | 59.0 | 0.8 |
| `overload.toml` | 18 | 0 | 0 | 99.983 / 1.0 / 0.3 / 0.3 | 56.2 | 0.4 |
| `one_site_storm.toml` | 22 | 0 | 0 | 100 / 94.4 / 18.1 / 3.4 | 37.0 | 6.9 |

None has an inversion beyond the limit. The top p99 of `overload.toml` was 36 to 39 ms at d0923b8. `one_site_storm.toml`, which has no shared CPUs, is worse too, so the
host or other commits may be the cause; I did not run both commits on one host.
