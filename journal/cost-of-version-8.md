# What the fixes of cluster version 8 cost

58365e87 and 8d4672ef alternated three times on one quiet 32-core machine, with `firmdb-bench run` on `storm.toml` and `leader_faults.toml`.
Each cell has the three invocations. The verdict covers all runs of an invocation, the shares and the p99 its first run, and the CPU time its first two.

| Workload | Build | Verdicts | Top class on time, % | Lowest share of another class, % | Top p99, ms | CPU time for each action, us |
|---|---|---|---|---|---|---|
| `storm` | 58365e87 | Pass, fail, pass | 100, 99.972, 100 | 100, 99.959, 100 | 26.8, 30.4, 26.6 | 297 to 315 |
| `storm` | 8d4672ef | 3 passes | 100, 100, 100 | 100, 100, 100 | 27.2, 28.4, 27.0 | 306 to 324 |
| `leader_faults` | 58365e87 | 3 passes | 100, 100, 100 | 99.997, 99.998, 99.998 | 28.0, 28.6, 28.2 | 304 to 318 |
| `leader_faults` | 8d4672ef | 3 passes | 100, 100, 100 | 99.775, 99.986, 99.996 | 32.4, 27.8, 28.9 | 315 to 353 |

The mean CPU time rose by 3.6% in the storm, and by 6.2% with failing leaders. The first invocation of 8d4672ef waited 19 s for the host's CPUs, and the others 3 to 5 s.
The failed run of 58365e87 had 15 late answers. No first run had another violation.

**Not measured.** The variants `threshold-rule` and `select-case` with hot keys were to follow in each invocation, but its timeout of 260 s ended it first.
Only single simulated runs cover them, in [this entry](bugs/history_wrong_prediction_aborts_block.md). The later repairs of speculation, probes and the firing order are not in 8d4672ef.
