# Final audit of the correctness fixes

Everything ran on one 32-vCPU machine. All checks but the demo and the repetitions ran together, at a load average of 60 to 90.
After 584b0059, the engine changed only for retried children (b20a8ed8 and 1b50e00c) and for a parent's optional validation (b20a8ed8).
[The cost of the fixes](cost-of-correctness-fixes.md) was measured on a quiet machine.

| Check | Commit | Result |
|---|---|---|
| Histories under faults, by the model tester for the core | b20a8ed8 or 1b50e00c, because the program was rebuilt during the runs | 6 of 6 runs had no violation. They do not check the 20 ms bound. An earlier attempt used a client with an outdated wire format, and its transaction runs recorded nothing. |
| Upgrade and restore of loaded clusters from 5550092 and 825fe29 | 584b0059 | No loss, with 1,263 and 1,266 transfers |
| All 526 scripts | 584b0059 | 501 passed. 18 known issues showed, 3 other scripts failed, and 4 were inconclusive. |
| All 526 controls | 584b0059 | 517 passed, 5 failed, and 4 were inconclusive. |
| The 64 scripts of retries, resets and fences | The last source change | All passed but the 7 known issues |
| `make test` in four parts, each on 2 cores | 584b0059 | 3,070 of 3,070 passed |
| ASan and UBSan | 584b0059 | 3,048 tests, no failure |
| TSan | 298706d4 | 2 of 3,053 tests failed; see below |
| 20,000 new seeds, from 97000001 | 584b0059 | No safety violation, and 4 timing failures |
| `make demo` in a new clone | The last source change | Passed once: no violation, 99.986% of the top class on time, one leader change |

## Failures

- **Scripts and controls.** Those that failed or were inconclusive were repeated once on the idle machine, and passed. That suggests the load
  as the cause, but none was traced. `operator_backup_blocks_link`, a known issue, was not repeated. `rules_undecided_firing_blocks_backup`
  needed a third run, because its cut met no proposed action in two.
  The failed scripts were `rules_early_child_misreports_stale_reading`, `rules_remote_check_loses_prediction` and `rules_short_expiry_repeat_causes_elections`.
  The failed controls were those of `client_transfer_repeats`, `history_delete_around_range_conflict`, `stress_one_call_takes_top_class`,
  `stress_shared_cpus_answer_late` and `stress_worker_queue_inversion`.
- **TSan.** It reported a race in `ForkWaitsForTheHoldersOfTheLock`, because it does not intercept `pthread_rwlock_clockwrlock`. That test
  suppresses the report now, and passed 30 of 30 runs. A join in `interfaces.large_table` missed its deadline in both runs, with no report,
  so `make sanitize` can fail on a busy machine.
- **Seeds.** None was traced. 97002842 has a late lock after three faults. 97006601 and 97006993 report a handoff's unknown outcome 6 and 11 ms late, after four faults.
  97002628 reports one without a fault that explains it, as the [open bug of a first contact](bugs/handoff_notice_without_fault.md) does.

## Leads that nobody has reproduced

- One sample with 30 MB of rule arguments caused repeated elections, in one tester's probe.
- The recheck of a parent with 16 writing siblings takes about 19 ms of CPU time, which might cause an election.
- A revocation might be misdated if a clock steps between its page and the next heartbeat.
- The protections against outdated directories are absent while a replica that crashed during an upgrade stays down.
- A contingency might start without overdue fences after an error in its arguments.
- `scan_table` might return rows of different lengths during `ADD COLUMN`.

`tests/repro/checkers/storage_chaos.py` reports the documented repeat of a `once` rule after a restart as two outcomes.

## Observations that were not traced

| Observation | Since then |
|---|---|
| Five benchmark violations whose kind was not recorded | [18 runs of that command](bugs/untraced-violations-and-hang.md) had no violation, except one with a leader change on a contended host. That suggests late answers, but does not exclude a safety violation. |
| By the code, over 65,536 commits that a lost site never acknowledged stop their home's garbage collection | [Not reproduced](bugs/history_commits_stall_watermark.md): in two attempts, fewer transactions could wait for their commit. |
| Two gateway clients hung during an audit | Not reproduced. The audit now times out each statement and prints the gateway's stacks. |
| Late locks during a step of a site's clocks with `nearest_sites`, in the audit above | Not traced. A script with a backward step of 50 ms passed in simulated time. |
| 21 late answers and a late lock after one leader's kill in `leader_faults` | [Not reproduced](bugs/remaining-time-limit-misses.md#benchmarks) on real processes. A failover with busy CPUs misses in simulated time, and may be the cause. |

## Misses of the storm audits

- **P2 under the storm.** In these runs each late or unknown answer fell within a fault, and `get_outcome` resolved every unknown outcome. The 16 late locks were seen at other sites
  during a step of one site's clocks. Earlier runs also had findings at elections of a site without a fault. No cause is proven.
- **One machine does not sustain the audit's storm with five replicas.** The 60 nodes elected about 120 leaders in each run, and committed a quarter of the actions or fewer.
  Without the audit's faults and clients, one run of that storm with `same_site` at 4b1b08d met all its goals, with no leader change.
  With `nearest_sites`, a cross-site write also failed 1 s after a site's clocks were corrected.
- **Restarts are slow under the storm.** With five replicas, all nodes were ready up to 17 s after the start of `kill_minority`, and up to 25 s after that of `kill_cluster`.
- **Scripted misses.** `make test-known-issues` shows most of the broken [timing assumptions](../docs/promises.md#timing-assumptions) in simulated time.
