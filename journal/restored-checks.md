# Restored checks

A model's review of the journal listed the fault checks that had been loosened after a failing run, or had always been looser than their
promise. These are those of the audit, the benchmark's checker, the upgrade test and the simulator's hold-offs. Each row has a test with a history that
the former check accepted; only the equal work for P5 has none, and was tried on real processes. The C++ tests were seen to fail with the former checks. The Python tests need fields that the former history lacked.

## The audit

The tests are in `tests/audit/checker_test.py` and `feature_checker_test.py`.

| Check | Accepted before | Now | Test |
|---|---|---|---|
| `P4.wrong_firing_count` for a burst | No firing if any one of 2,000 rows was ignored, at any time from the start of a forward step's fault until 0.2 s after the correction | The ignored rows must be able to include the event, as any can if the burst spans the correction of a step of under 0.2 s or the whole of a longer one. The burst must end after the step, and the feed must have had no sample accepted since the correction | `test_only_a_forward_step_that_can_expire_the_event_excuses_an_ignored_burst` |
| A `once` rule that fires again | Any outcome with the restart message | The audit must have restarted a majority of the firing's or its sensor's site while the firing was open | `InterruptionTest` |
| `rule.write_during_hold_off` | Any write during a step of over 2 s | No exemption | `test_write_during_hold_off_despite_clock_step` |
| Added columns in changes | Trailing defaults were removed before any comparison | A replayed change has every column. A live one has each that all sites had when its rule fired, never loses a value that was set, and the last one equals the table's row | `AddedColumnTest` |
| Expiry rules stop | Nothing was required of them | A `once` rule without writes fires once in a silence, and a default rule writes once. Both must act after each sensor's last sample | `ExpiryTest` |
| Timing findings | Any that CPU stalls covered; for `outcome_unknown`, 10 ms on any one CPU | Each fails the run. CPU stalls, and those of a new disk probe, are only printed | `test_stalls_are_reported_and_excuse_nothing` |
| `audit.weak_storm` | A quarter of the seconds with enough readings, and another with enough checks | Three quarters of the seconds outside `kill_cluster`, each with enough readings, checks and committed actions, by the planned rates too | `test_storm_must_*` |
| P5 | An overload in which nothing committed, as with five replicas and `nearest_sites`; an inversion between classes that are not adjacent | That configuration has a deadline that it can meet, and all classes cost the same. A run fails unless the overload separates the classes, and all pairs are compared | `test_overload_must_shed_some_work_and_commit_some`, `test_critical_work_is_shed_first` |
| `--upgrade-to` | No timing, and only the stream records that were still retained at the end | Subscribers record both builds live. The new build repeats the workload and the faults, with the timing checks | `test_upgrade_*` |

The P5 check was also blind. The lowest class had ten times the work of the others, so it was shed under any policy. These are the committed shares of criticalities 0, 7
and 14, in one run each of two overloads at three sites on a busy machine:

| `scheduling_policy` | Former load | Equal work, from 336 threads |
|---|---|---|
| `criticality` | 0.02, 1, 1: passes | 0.16, 0.94, 1: passes |
| `fifo` | 0.22, 0.98, 0.98: **passes** | 0.48, 0.45, 0.40: fails |
| `earliest_deadline` | 0.52, 0.99, 1: **passes** | 0.74, 0.83, 0.77: fails |

Equal long programs did not work: they were shed by criticality under every policy. With 136 threads, the site shed too little.

## The benchmark's checker

| Check | Accepted before | Now | Test |
|---|---|---|---|
| A child without an outcome | After any gap in its parent's stream | Only if its own site was stopped, so that it can have run there | `RemoteActionTest.AGap*` |
| An action of a stopped site | An outcome from any site | Only from its parent's home | `RemoteActionTest.AcceptsAnAnswerOnly*` |
| A lost quorum | An outage that ended before the proposal | The outage must outlast the proposal | `ExceptionTest.DoesNotExcuseAnOutageThatEndedBefore*` |
| A shed probe | Any refusal | Only `overload`, and only if the site answered an audit in the same interval | `ShedProbeTest` |
| Locks after a pause or a cut | 1 s, and nothing looked at them after the repair | 100 ms, with audits after the repair. Only a restart of the majority of the holder's site or of a decider gives more | `LockAuditTest.RequiresReleaseWithin100Ms*`, `DoesNotExcuseAnOutageThatEndedLong*` |
| A lock that is a little late | Audits 100, 200, 400, ... ms into an outage missed one that was 100 ms late | Every 50 ms during a fault of any kind, for all keys. An audit without an answer is a violation | `ProbePlanTest.AuditsEvery50Ms*` |
| Freshness of a late answer | Any `decided_at` from the transaction's start | It must also follow the delivery of each reading | `ReadingsTest.RejectsDecisionTimeBeforeTheDelivery*` |

Audits every 20 ms were tried first. At 30% of the storm on a busy machine, one took a median of 0.1 ms in `site_pause` and 0.8 ms in `split_cascade`, and 1.5 and
2.4 ms at p90, at the top criticality. That period would have changed the load that the benchmark measures.

## Others

| Check | Accepted before | Now | Test |
|---|---|---|---|
| The simulator's `P4.hold_off` | Any early write, after a step of any size of any clock of the storing site, up to 250 ms after its restart | A write that is early by at most the step, of a majority, at most 20 ms after the restart | `HoldOffCheckTest` |
| `outcome_unknown` in the upgrade test | For any archived firing | Only for one that writes at another site than its home, and so has witnesses | `test_rejects_a_notice_for_a_firing_without_witnesses` |

An independent review by a model found four of the first versions still loose, which the rows above include: any restart anywhere extended the 100 ms, failed audits were
dropped, the storm was compared only with its own peak, and the claim about ignored rows was overstated.

## Exemptions that stay

| Exemption | Reason |
|---|---|
| An ignored burst during a forward step | By the site's time those samples have expired, and the feed is told how many were ignored, but not which. P4 covers accepted readings. |
| A hold-off that a step shortens while its site is down | The site cannot tell the step from a longer downtime; see [clock limits](bugs/clock_limits.md). Without the exemption, seed 91000499 of `protection_schemes` fails: an 8-hour step, 0.2 ms before the end of a power loss. |
| The restart message after a minority's restart or an earlier step | A starved replica can miss a step, or be elected before it has followed a leader, and must then expire the readings. That depends on the machine, so it is a timing finding, which `make test` skips. |
| A scheme's firing that overload skips | It has a `refused` outcome, which also stands for the consecutive skips, and the rule must stay due. The `once` rule of P4 has no such exemption: it fires too rarely to be skipped. |
| An `until_committed` expiry rule without writes repeats | That is its documented meaning. |
| `outcome_unknown` for an archived firing | Its deadline passed while the cluster was down, and only its witnesses know whether it committed. |
| A site under 10% packet loss | Any bounded number of retransmissions can be lost. |
| Equally near witnesses | Only the server knows which it chose, and a client that gets no answer cannot ask. |
| 1 s after a `kill` and 5 s after a `power_loss` | The restart's duration depends on the log and the machine. These are the workload format's allowances. |
| `firmdb_locks` is trusted | A probe does not trust it, but its own commit has no bound below its deadline. The table omits intents whose outcome is known, which block no request. |
| `decided_at` is trusted for an answer after the expiry | No client can see when a witness accepted the commit. |

## Storm audits

Each run had 12 sites, each of the 15 faults once, and 32 vCPUs of their own. None has a safety violation, and all fail their timing checks.

| Build | Replicas, placement | Seed | Steal time, s | Leaders elected | Timing findings |
|---|---|---|---|---|---|
| 01ebe26 | 3, `same_site` | 2179925879 | 8.9 | 82 | 2 unknown outcomes, 1 lock 24 ms late |
| 01ebe26 | 3, `same_site` | 111922894 | 31.0 | 65 | 6 late lock observations, by up to 27 ms; a weak storm |
| d1bbf1f with 2814fa3 | 3, `same_site` | 2354025269 | 44.8 | 54 | 3 unknown outcomes, 3 late lock observations; a weak storm |
| d1bbf1f with 2814fa3 | 3, `nearest_sites` | 1336761143 | 62.1 | 133 | 7 unknown outcomes, 1 answer 0.1 ms late; a weak storm |
| d0923b8 | 5, `same_site` | 715916086 | 221.2 | 119 | 2 unknown outcomes, 2 answers under 1 ms late, 1 lock 3 ms late; a weak storm |
| d0923b8 | 5, `nearest_sites` | 2420947926 | 149.4 | 125 | 1 unknown outcome, 1 answer 1 ms late, `clock.no_recovery`; a weak storm |
| 4b1b08d | 3, `same_site` | 2296287701 | 28.8 | 63 | 1 unknown outcome in `step_clock_and_restart`; a weak storm |
| 4b1b08d | 3, `nearest_sites` | 821875709 | 33.4 | 125 | 7 unknown outcomes in `wipe_minority`, `kill_minority` and `step_site_clocks`; 16 late lock observations in the last, by up to 47 ms; 1 answer 1 ms late; a weak storm |

By the nodes' logs, most findings of the first four runs coincide with leader changes, often at a site without a fault. No cause is proven.
`HomeReplicasStallInTurn` among the [scripted misses](bugs/remaining-time-limit-misses.md) has such a chain of elections.

Two earlier runs with five replicas were killed after 170 s without output. The two in the table took 204 and 155 s, so that limit was too short to show a hang.
Their findings all fell within faults, and I did not trace them. Their storms committed a median of only 12,393 and 1,360 actions/s, against 43,002 and 27,018 at 7c7fd36, with
4 and 21 times the steal time. The nodes logged `lagging` 1,061 and 443 times; 48 followers share about 12 CPUs. I did not separate the host's part from the engine's.
Without the audit, `storm.toml` with five replicas passed at 4b1b08d: seed 12, no violation, no leader change, and 99.998% of the top class on time.

I kept no logs of the last two runs. For their late locks, I guessed that home, the only decider with `nearest_sites`, was 50 ms behind. A `FaultSweepTest` script with
that step passed, so the guess is unconfirmed.

## The audit's faults and blind spots

| Fault | Does |
|---|---|
| `pause_minority`, `kill_minority`, `wipe_minority` | SIGSTOP, SIGKILL or an empty disk for the leader, and with 5 replicas one follower |
| `restore_old_disk` | Commits on a bare majority, restores one of its disks from an older copy, and pauses the rest of it |
| `pause_site`, `kill_site`, `kill_cluster` | SIGSTOP or SIGKILL for every node at one location, or SIGKILL for all |
| `partition_site`, `partition_one_way`, `cut_links` | Cuts all links of one location, or one or two of them, in both directions or one |
| `lose_packets` | Drops 10% of the packets on one location's links for 1.5 s |
| `step_clock`, `step_clock_and_restart`, `step_site_clocks` | Steps the clock of the leader, a starting node or all of a site's replicas by 50 ms to 8 hours either way, and corrects it |
| `overload_site` | Calls one CPU-bound procedure from 336 threads at three criticalities, and a long program from 24. The deadline is 100 ms, or 200 ms with `nearest_sites` |

Run it on an idle machine: every timing finding fails the run, and `--safety-only` skips those checks. Probes measure the stalls of
each CPU and of the disk. A finding is printed with the stalls that overlap it, which excuse nothing. A run also fails if its load was too weak:

| Finding | Unless |
|---|---|
| `audit.weak_storm` | Three quarters of the storm's seconds outside `kill_cluster` each have over 60% of the readings and committed actions of the best second and of `--storm-rates`, and commit over 60% of their checks. |
| `audit.unchecked_shedding` | Under `overload_site`, the committed share of the highest criticality exceeds that of the lowest by over 0.1. |

| The audit does not show | Because |
|---|---|
| Torn writes or lost page cache | SIGKILL loses only the process's memory. |
| Reads at a deposed leader | Its partitions never separate the replicas of a `same_site` shard. |
| Backups, or transactions that read over 1,000 rows | Its clients make none. |
| That fired transactions have their outcomes in time | It times only its clients' calls and the locks. |
| Expiry between the commit request and the decision | A client knows only that the decision follows its request. |
| Correctness of the `--storm` workload | It is only load, and is killed without a verdict. |
| `outcome_unknown` and late locks at a site that is isolated, loses 10% of its packets or has stepped clocks, and for 0.5 s after the repair | That site may reach no quorum in time. |
| That a reported restart was one of the site's majority, with `--safety-only` | A starved replica can miss a clock step, or be elected just after its own restart. The check then needs one of those faults. |
| Sample order, in a short run | A server without it failed once in 13 `lose_packets` faults. |
| A firing for a burst that the site reported as ignored during a forward step of its clocks | Those samples had expired by its time. |
| Completeness of a stream after a reported gap | The summary counts the missed records. |
| Protection schemes, expiry rules, the event log or cursors across an upgrade | `--upgrade-to` omits them, because the older build may lack them. |
