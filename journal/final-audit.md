# Final audit

A model that wrote none of the engine listed the promises of the brief and the manual, extended `audit/` to this release's features, and ran it on real processes.
[The previous release's checks](#the-previous-release) follow at the end.

## Results

All runs shared one 32-vCPU machine with builds and other tests, at a load average of 150 to 280 for the last two rows. **Their safety results hold, but their timing says little.**

| Commit | Completed runs | Operations | Faults | Safety violations | Stopped runs |
|---|---|---|---|---|---|
| 0006773c to aa7d0680, while the audit was extended | 65 | 719,680 | 902 | 30 in 5 runs, none a wrong answer: see [Findings](#findings) | In [Findings](#findings) |
| e312732d | 7 | 67,321 | 99 | 0 | The upgrade from 974354f **failed**. 4 runs of 15 or more nodes reached a limit of 2 minutes |
| 9612f89e, which fixes that upgrade | 22 | 168,051 | 239 | 0 | 1 reached that limit, in its last restart |

The runs of 9612f89e checked these, and 1,795,187 stream records without a gap:

| Checked | Count |
|---|---|
| Commits with returned values; results that came late through `get_outcome` | 63,917; 394 |
| Of those: float transfers, predicted branches, writers of a fast sensor | 14,088; 12,907; 1,658 |
| Wide updates of 2,250 to 3,750 rows | 254 |
| Firings with five windows; history queries | 14,678; 1,721 |
| Commits of delayed steps and their roots | 24,837 |
| Writes of keyed children; abandoned keys | 9,960; 1,433 |
| Recoveries; their `half_lost`, `lost` and `in_doubt` lines | 17; 1,221, 505 and 10 |
| Runs with several shards; changes of replicas; a rolling upgrade; an upgrade from 974354f | 12; 8; 9; 2 |

The counts of firings include those during a recovery or a step of a site's clocks, which are checked only in part. Each run had some of the 19 faults, and the last eight before the upgrades had changes of replicas.

| Sites | Replicas | Shards | Placement | Upgrade | Recovered from | Seed | Operations | Faults | Violations | Timing findings, if checked |
|---|---|---|---|---|---|---|---|---|---|---|
| 4 | 1 | 1 4 1 3 | same_site |  | empty backup | 954316256 | 7749 | 16 | 0 |  |
| 3 | 3 |  | nearest_sites |  | empty | 2631656690 | 8852 | 15 | 0 |  |
| 4 | 1 | 2 3 2 2 | same_site | yes | replica | 2726732773 | 7750 | 15 | 0 |  |
| 3 | 3 |  | same_site |  | empty backup | 3063652620 | 7891 | 18 | 0 |  |
| 3 | 1 | 4 2 2 | same_site |  | backup | 3344282606 | 11514 | 13 | 0 |  |
| 3 | 3 |  | nearest_sites | yes | empty replica | 2496938931 | 8591 | 20 | 0 |  |
| 3 | 1 | 4 2 2 | same_site |  |  | 2852998183 | 8036 | 10 | 0 |  |
| 3 | 3 |  | same_site | yes | backup | 1002584304 | 8916 | 17 | 0 |  |
| 4 | 1 | 2 3 2 2 | same_site | yes | empty | 4250664179 | 10429 | 16 | 0 |  |
| 3 | 3 |  | same_site | yes | empty replica | 1110795430 | 18404 | 20 | 0 |  |
| 4 | 1 | 2 3 2 2 | same_site |  | backup | 540629231 | 7157 | 13 | 0 | 408 |
| 3 | 3 |  | nearest_sites |  |  | 480949817 | 8161 | 12 | 0 | 57 |
| 3 | 3 | 1 2 | nearest_sites |  | replica | 4053451322 | 6580 | 5 | 0 |  |
| 5 | 5 |  | same_site |  |  | 280592272 | 10769 | 2 | 0 |  |
| 4 | 3 | 2 2 | nearest_sites | yes |  | 841385843 | 4849 | 4 | 0 |  |
| 3 | 3 | 2 2 | same_site | yes | backup | 3980339734 | 6987 | 7 | 0 |  |
| 3 | 3 | 2 | same_site | yes |  | 791677151 | 6570 | 5 | 0 |  |
| 3 | 3 | 1 2 | nearest_sites |  | replica | 1868391876 | 5227 | 5 | 0 |  |
| 5 | 5 |  | same_site |  |  | 1208217154 | 5985 | 2 | 0 |  |
| 4 | 3 | 2 2 | nearest_sites | yes |  | 2400033759 | 3585 | 4 | 0 |  |
| 3 | 3 |  | same_site | from 974354f |  | 52056989 | 1927 | 9 | 0 |  |
| 3 | 3 |  | nearest_sites | from 974354f |  | 3111401446 | 2122 | 11 | 0 |  |

**Timing, on the loaded host.** Both timed runs fail. They had 464 late answers among 15,318 operations, by up to 466 ms, while probes saw the clients' CPUs stall for up to 483 ms. Neither had a late lock, or an
unknown outcome with a quorum. In one, criticalities 0, 7 and 14 committed 34%, 22% and 50% of their calls, which is the wrong order; in the other, 2%, 29% and 98%. Two timed runs of e312732d had 151 late answers and 3 unknown outcomes with a quorum.

**No audit of this release ran under the full storm, or on a quiet machine.** One run before e312732d had a storm of 1,000 actions/s on 18 nodes, which committed 470: no violation, 9 late answers and 1 unknown outcome.
At e312732d the storm's generator, which has idle priority, did not start within the limit. The [storm audits of the previous release](restored-checks.md#storm-audits) all failed their timing checks.

## Promises and their checks

The names are those that the audit prints. `tests/audit` has a doctored history for each new check, which must produce that name.

| Promise | Clients' record | Check |
|---|---|---|
| P1. All sites or none, and an acknowledged commit survives | Unique tokens in lists, receipts and meters, read after every node is killed | `P1.lost_commit`, `P1.partial_or_repeated_write`, `P1.aborted_write_visible`, `P1.wrong_balance` |
| P2. One answer by the deadline + 20 ms, which is definite with a quorum | The times of each call, through C++ and the gateway | Timing: `P2.late_answer`, `P2.unknown_with_quorum`. Always: `P2.unanswered_statement` |
| P2. `get_outcome` resolves an unknown outcome, and supplies a late result | A lookup of each | `P2.unresolved_outcome`, `P2.result_never_available`, and the P1 and P3 checks of its answer |
| P2. Locks are released; no commit follows the deadline | Queries of `firmdb_locks`; delayed commits | Timing: `P2.late_release`. Always: `P2.lock_never_released`, `P2.commit_after_deadline` |
| P3. Serializable, and a client reads its own commits | One dependency graph of the lists, the meters and each client's order | `P3.dependency_cycle`, `P3.uncommitted_read`, `P3.wrong_sum`, `P3.guard_broken` |
| P3. No expired or omitted reading | The sample times that a commit returns | `P3.stale_reading`, `P3.omitted_reading` |
| P4. A child only with its parent and at most once; every firing has an outcome | Outcome streams and receipts | `P4.*` |
| P5. The lowest criticality is shed first | Equal calls at three criticalities | Timing: `P5.wrong_shedding_order` |
| `RETURNING` increments, float increments, `SELECT` then `UPDATE` with `CASE` or `IF`; also in blocks | A model turns each row's previous version into the next, bit for bit, and gives the returned values | `P3.wrong_write`, `P3.wrong_returned_value`, `P3.false_error` |
| A predicted rule condition fires exactly when it holds | The meters' threshold crossings, in runs with an odd seed | `P4.wrong_firing_count`, `P4.missing_outcome` |
| A writer of a fast sensor | The sample selects the row, and later writers of a row have no older sample | `P3.wrong_write`, `P3.stale_reading` |
| A wide update writes exactly the matching rows | 750 rows a site, while others move rows into and out of its condition | `P1.partial_or_repeated_write`, `P3.wrong_write`, `P3.wrong_rows` |
| A key writes once, one firing fixes the keys, and a failure is reported once | Three of five feeders, which change with each sample; remote children and contingencies | `retry.*` |
| The five windows, and a condition on one | The rule's arguments against the published samples | `window.wrong_value`, `window.missing_firing` |
| A history has its whole range or fails | Open, closed and partly discarded ranges | `history.wrong_rows`, `history.omitted_sample` |
| A delayed step runs once, not early, and delays add up | Chains of two steps, half of them between sites, and a rule's own delay | `step.*`, `P4.child_without_parent`, `P4.wrong_outcome` |
| Protection schemes, order of firings, disarming, skipped sites, DDL, the event log | As in the previous release | `rule.*`, `skip.*`, `alter.*`, `event.*` |
| Streams and cursors, also merged from several shards | Live, and replayed after the last restart | `stream.*`, `cursor.*` |
| Shards change none of this | `--shards` splits all but three of the tables. Faults hit any shard, and `kill_shard` all its replicas | All of the above |
| Nor does a change of replicas | `move_replica` and `resize_shard`, while a leader, a replica or the whole shard is killed or paused | All of the above |
| Nor does a rolling upgrade | With `--next-server`, each node that starts runs a random one of two versions, until a finalization under a fault | All of the above |
| A recovery loses only commits that its source lacks, and reports the cross-site ones | `--recover-from`: entries at one to three sites against the report. The whole audit then runs on the recovered cluster | `recovery.*`, `P1.*` |
| No node crashes, and each command succeeds when it is repeated | Exit codes | `node.crash`, or the run's error |

## Design

- **The change stream is the witness of the meters' order.** A list holds its own history, but a counter that is never read does not. Each write therefore stores its token, and the stream
  gives each row's versions. The stream is not trusted: the model must reproduce every version, the final table must equal the last, and the order must have no cycle. No commit timestamp is used.
- **A recovery comes first, with its own check.** It may lose commits, outcomes and episodes, so one history across it would have needed an exemption in nearly every check.
  The meters and the fast feed run during it as load, and are checked only for repeated steps and invented samples.
- **Sole replicas allow many shards on a busy host.** `--replicas 1` runs nine shards in nine processes, without the faults of a minority.

## Findings

| Finding | Kind | Result |
|---|---|---|
| e312732d refused every directory of 974354f in an upgrade, and `migration_test` aborted | Upgrade impossible | Fixed in 9612f89e. A retired record embedded the current `BasicBlock`, and a released item the current `LoggedOperation`; both had gained a field. Other retired layouts still embed current structs |
| For about 60 s after its recovery, a site answers `not_retained` for a new transaction that never reached it | Safe: its predecessor might have had that id | Added to docs/promises.md. 59 of 825 lookups; the P1 checks then accept either outcome |
| `site recover` finds no leader if most new nodes crash between their first entry and the mark of their directory | Outage, with a remedy | A known issue: `operator_restart_blocks_site_recovery`. The audit now fails only a minority of the new nodes |
| A forward step of one site's clocks ran a delayed step 1 s early at another site, because a handoff keeps the time left by its sender's clock | Outside the clock assumption | Added to docs/clocks.md. Step times are not checked during a step of a site's clocks |
| A window's slope and integral differ from the samples' times while its site's clocks are 50 ms behind | The same | Windows are not checked then |
| New nodes answered `invalid_request` for about 100 ms, before a surviving site contacted them | Documented | Accepted until the recovery ends |
| Late results counted as wrong ones, in the first run | Error in the new client | It now reads the gateway's warning, and asks `get_outcome` |
| An episode's keys were not those of its first write | Error in the new check | An earlier `unknown` key had fixed them, as the manual says |
| A `once` rule did not repeat at a sample that preceded the restart which then interrupted its firing | Error in an old check | The model now counts a restart until that firing's outcome |
| `firmdb-next site recover --from replica` aborts on a finalized log | Limit of that test program | Only its nodes know its test record. The real program refuses such a directory with a clear message |
| `firmdb-next` crashed in four runs | Build error | One cached object file had an outdated class layout. Compiled again, it passed |
| Six runs of 12 to 30 nodes did not finish in 2 minutes, and so have no verdict | Loaded host | Two were in their last restart. The others were not traced |

## Not checked

- Frames, `last_known`, settings, the cancellation of steps, and default idempotency keys.
- A restore, `--skip-shard`, an added site, the control site, and the loss of several sites at once. A recovery from a replica after a finalization.
- Whether a replica source has its site's local commits, which no client can know, and the shard lists of the report's lines.
- A window with over 8 unconfirmed samples. The meters, if a change stream reports a gap. That a cursor of a site with several shards repeats no acknowledged record.
- Updates of over 2,048 rows at one shard, and all that [docs/promises.md](../docs/promises.md#limits-of-the-evidence) lists.

# The previous release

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
