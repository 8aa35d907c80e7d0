# Simulator

The promises concern interleavings that a real cluster produces once in hours and never again. The
simulator has to reach them in milliseconds, repeat them, and run 100,000 seeds in minutes.

## Choices

- **Messages, not datagrams.** The network model sits at the `Network` interface, so encryption and
  packet assembly cost nothing. The price is that bandwidth and egress priorities are not exercised.
- **Its own model, not the benchmark's checker.** That checker knows three action kinds on one table.
  The simulator needs inserts, deletes, ranges and nested children, so each operation is written in SQL
  and in C++. All procedures take the same eight arguments, so one generator serves them all.
- **A subset of operations and fault kinds for each seed**, and faults triggered by a message type that
  is drawn uniformly from the types seen so far. A rare type such as `Recover` is then hit as often as
  a heartbeat. No comparison with uniformly timed faults was measured.

## Speed

CPU time per seed on the 32-vCPU machine, which other jobs kept saturated:

| Version | Seeds | ms per seed |
|---|---|---|
| First | 500 | 379 |
| Compiled catalogs memoized across nodes and seeds | 2,000 | 130 to 140 |
| Also mimalloc | 10,000 | 98 |

I expected heartbeats to dominate. The first profile showed two thirds of the attributed time in the SQL
compiler, because every node compiles the same catalog at each start.

## Determinism

Abseil salts each table with its address, so iteration order differs between processes. The engine
iterates only ordered or slot-indexed containers, and the client sorts before it resends.
`tests/sim/compare_hashes.sh` gave equal trace hashes for 500 seeds in separate processes.

## What it found

| Symptom | Cause | Fix |
|---|---|---|
| Assertion in 17% of seeds | A new leader revoked an early child's attempt and recorded an outcome although the parent had not committed | Drop that attempt without an outcome |
| Outcome 31 ms after the deadline, one witness cut off | The first witness raised its ballot with the silent partner and preempted home's; home also tried ballot 1 after a rejection | Repeat an unanswered ballot; go straight to a higher one |
| Remote child's outcome late without any fault | The handoff needed a handshake, or the parent committed too late for three more log writes | Keep the child at home; include children in the control point |
| `outcome_unknown` at a healthy site | The request waited for a catalog version past its deadline | Refuse it at the deadline |
| Intent held too long | A prepare arrived after the recovery time; or participant and witness, or the two witnesses, had no session | Reject the prepare; open the sessions in advance and reopen closed ones |
| Work refused after a storm | The log latency estimate decayed per entry, and refusals write none | Weigh sparse samples more |
| Work refused forever after a disk stall | That fix also let the estimate rise above every deadline, and then nothing was logged at all | A refusal requests a new sample |

One report was the checker's error: a guard can fail at the transaction's position among writers with
the same timestamp, not only after them. Ties are common after a failover, when timestamps run ahead of
the clocks and advance by one.

My first overload test slowed all three replicas 31 times to keep the request count small. A poll of 48
tasks then outlasted the election timeout, elections and client resends fed each other, and 19% of the
top class committed. I replaced it with 5 times slower CPUs at 5 times the rate. That test is weaker:
its polls are a sixth as long, so it cannot show the collapse. Both now run with the same expectations,
and `PollBudget` lowers a poll's work limit to what the previous poll did in 0.5 ms. The first test was
never committed, so the 31 times case is rebuilt from this description.

## 100,000 seeds: P2's time limit does not always hold

`firmdb-sim --seeds 1..100000 --jobs 20 --max-failures 100000` at commit 99b7a08 took 395 s, or 73 ms of
CPU time a seed, and replayed 19.3 million commits. It found no violation of safety or progress. In 465
seeds a stream gap prevented the replay. The limit of deadline + 20 ms was missed in about 2.5% of seeds:

| Case | Misses | Reported as |
|---|---|---|
| Failover with `nearest_sites` | 7,624 | known miss |
| Overlapping faults | 720 | known miss |
| One failover within a site that took over 15 ms | 34 | known miss |
| Lock seen 1.0 to 2.7 ms late: seeds 16356, 19651, 56241 and 78871 | 6 | failure |

The 2,457 seeds with known misses break P2 as it is written. I introduced those three classes after
seeing them fail, so that the default run can reveal other bugs; `--strict-timing` fails on them. An
earlier control point cannot remove them all: a request with a 5 ms timeout to a leader that has just died
is unanswered for the whole failover. For `nearest_sites` it would also take an estimated 50 ms from every
deadline.

Of the four failing seeds I traced two. In one, the participant's leader pauses just as the decision
arrives, and the control point reserves no time for that. In the other, log writes and reordered messages
take longer than home's estimate, which has no margin. Both fixes move every control point earlier, and
their cost in on-time commits has not been measured.

## Review of the three exemptions

A second model, which had written neither the engine nor the exemptions, made these changes.

| Exemption | Judgement | Result |
|---|---|---|
| Any replica fault with `nearest_sites` | A reservation meets P2. The 5 ms request is no counterexample, because the client can refuse it. | Removed. The minimum deadline on the reference grid is 69 ms. |
| Any two faults in the cluster, until 250 ms after repair | It also excused faults of followers and of unrelated sites. | Only recent faults of the leaders in use. Still a violation. |
| A failover over 15 ms | No reservation covers every election, and only a quorum knows whether the old leader committed. | Only recent failovers of the shards in use, now also wide-area ones that exceed their reservation. Still a violation. |

A leader measures only its own round trips, but an election runs between the followers. The triangle
inequality would bound that by 9.2 ms on the reference grid instead of 7.2 ms, and double it where all
sites are equally far apart, so replicas report their longest round trip in probe replies.

Four seeds in 100,000 are too few to compare fixes, so `TimeLimitTest` submits calls near their minimum
deadline every 0.5 ms across one fault. Cases that failed, of its 7 with `same_site`; every row already
repeats a late decision to all replicas of the participant:

| Variant | 0.5 ms syncs | 1 ms | 2 ms |
|---|---|---|---|
| Proposals until one log write after the recovery time | 0 | 1 | 4 |
| The same, with control points 2 ms earlier | 0 | 0 | 2 |
| Proposals until the recovery time | 0 | 1 | 2 |
| The same, with control points 2 ms earlier | 0 | 0 | 1 |
| Chosen: 2 ms earlier only where recovery does not set the control point, and an earlier revocation after a witness's rejection | 0 | 0 | 1 |

The remaining case, which also fails with 1.5 ms syncs, is the home leader's failure: 1 or 2 of 2,400
calls end as `outcome_unknown`. The uncapped reservation would take about 10 ms more from such a deadline.

Narrowing the exemptions exposed a defect. An abort sent to a leader that had just failed was never
resent, and its successor kept the intents until the recovery time, 60 ms later in that seed. A new
leader now inquires at once.

Of 45,000 new seeds, 121 have known misses and 19 fail, against 2,457 and 4 of 100,000 before. The
failures got no new exemption. The run was stopped short of 100,000 seeds on an overloaded machine.
The last two exemptions and `--strict-timing` were then removed: [recovery-time.md](recovery-time.md).

## Planted bugs before blocks

`sim/mutations/run_mutations.py --seeds 1..700 --jobs 8`. The seed is the first to fail in a parallel
run, and passes without the bug. Any change to the engine's timing changes these seeds.

| Mutation | Seed | Check |
|---|---|---|
| `propose_before_attempt_is_logged` | 589 | `P1.change_is_committed` |
| `commit_without_witness` | 6 | `P1.all_sites_commit` |
| `vote_before_vote_is_logged` | 8 | `P1.all_sites_commit` |
| `abort_locally_after_proposal` | 153 | `P1.change_is_committed` |
| `forget_after_first_acknowledgement` | 8 | `P1.all_sites_commit` |
| `client_accepts_answer_of_deposed_leader` | 174 | `P1.abort_is_final` |
| `rerun_duplicate_of_refused_request` | 3 | `P4.one_outcome` |
| `site_breaks_promised_bound` | 8 | `P3.guard_holds` |
| `commit_at_last_proposal` | 8 | `P3.change` |
| `apply_intents_in_proposal_order` | 1 | `stream.row_order` |
| `recovery_always_selects_abort` | 9 | `P1.all_sites_commit` |
| `witness_breaks_promise` | 46 | `P1.change_is_committed` |
| `participant_aborts_on_timeout` | 4 | `P1.all_sites_commit` |
| `participant_never_asks_witness` | 45 | `P2.locks_released` |
| `follower_acknowledges_before_sync` | 16 | `P1.all_sites_commit` |
| `restarted_replica_trusts_its_disk` | 25 | `P4.child_has_outcome` |
| `checkpoint_omits_witness_state` | 287 | `P1.change_is_committed` |
| `child_does_not_wait_for_parent` | 3 | `crash` |
| `duplicate_handoff_runs_again` | 2 | `P4.one_outcome` |
| `retry_repeats_committed_child` | 9 | `P4.repeat_until_committed` |
| `checkpoint_omits_episodes` | 11 | `P4.repeat_once` |
| `validation_ignores_newer_write` | 4 | `P3.change` |
| `read_ignores_undecided_intent` | 1 | `P3.guard_failure` |
| `new_leader_ignores_read_timestamps` | 153 | `crash` |
| `commit_ignores_data_deadline` | 89 | `P3.reading_is_fresh` |

## Planted bugs after the rewrite around blocks

Nothing tested that the patterns still matched, so the rewrite broke them silently. `sim.mutations_apply`
now does, in 0.06 s. The runner compiles one changed file and links it before the libraries, so all 75
mutations took 170 s with 7 jobs. A full run is still needed to learn that a replacement compiles.

| Risk of the block design | Mutations |
|---|---|
| A witness's mask must respect every earlier promise in its log | `witness_breaks_promise`, `witness_replies_from_applied_state`, `witness_uses_state_of_first_slot` |
| Each slot has its own deadline at the witness | `witness_accepts_after_deadline`, `witness_uses_latest_deadline`, `buffered_proposal_skips_deadline_check` |
| A watermark must neither stall nor pass an unlogged acknowledgement | `old_block_pins_watermark`, `watermark_closes_unacknowledged_block`, `acknowledge_before_outcome_is_logged` |
| Recovery, revocation and the failover buffer use masks | `*_counts_for_whole_block`, `new_leader_ignores_criticality` |
| Checkpoints hold open blocks, unapplied commits and stream positions | `checkpoint_omits_*` |
| Client ids need a fence that never falls; a new leader closes earlier terms | `horizon_follows_clock_back`, `request_ignores_horizon`, `watermark_leaves_earlier_terms_open`, `unlogged_block_is_never_aborted` |

The remaining risks, capacity constants and disk bandwidth, limit throughput, which the simulator does not model.

Two mutations survived 3,000 seeds, and a third nearly did:

- `new_leader_forgets_promise`, with `full_blocks`. It needs a promise that is undecided across a leader
  change, and a later write near the bound that commits at a lower timestamp. The new variant
  `contended_guards` runs only guarded writes, with handovers and delayed sites, and detects it at seed 407.
  It is a variant so that the standard seeds keep their scenarios.
- `checkpoint_omits_client_tombstones`. My explanation, not traced: network duplicates end with their session
  when a node restarts, and a client resends only an unanswered request, so the commit, a checkpoint, a lost
  answer and a restart must all fall within one deadline of at most 300 ms. `RepeatedRequestTest` does that
  with a 5 s deadline. The random seeds still have this gap; longer deadlines in the workload were not tried.
- `horizon_follows_clock_back` first failed at seed 2,447. A whole site's clocks step by only 50 ms, so the
  same test fixture steps them by 6 s.

`deposed_leader_releases_abort` named a transcript test about another subject. It now names the scenario in
which the bug hides a commit. Apart from the last two above, the mutations with a named test were not run against random seeds in
this pass.

The unchanged engine passed seeds 1 to 3,000 of both `full_blocks` and `contended_guards`. Of the 58
detections by seed, 12 are crashes, which come before any check of the history. With 7 jobs, on the engine of f5e0a8c:

| Mutation | Seed | Check |
|---|---|---|
| `validated_slot_shares_timestamp` | 16 | `P3.result` |
| `unpromised_slot_is_not_validated` | 8 | `P3.guard_holds` |
| `vote_counts_for_whole_block` | 3 | `crash` |
| `acknowledgement_counts_for_whole_block` | 38 | `P1.all_sites_commit` |
| `witness_uses_state_of_first_slot` | 2 | `crash` |
| `outcome_counts_for_whole_block` | 2 | `crash` |
| `revocation_counts_for_whole_block` | 24 | `P1.all_sites_commit` |
| `buffered_outcome_counts_for_whole_block` | 2 | `P1.change_is_committed` |
| `full_block_is_not_sealed` | 294 | `crash` |
| `propose_before_attempt_is_logged` | 289 | `crash` |
| `commit_without_witness` | 8 | `P1.all_sites_commit` |
| `vote_before_vote_is_logged` | 6 | `P1.all_sites_commit` |
| `abort_locally_after_proposal` | 6 | `P1.change_is_committed` |
| `forget_after_first_acknowledgement` | 8 | `P1.all_sites_commit` |
| `client_accepts_answer_of_deposed_leader` | 1753 | `P1.abort_is_final` |
| `rerun_duplicate_of_refused_request` | 5 | `P4.one_outcome` |
| `site_breaks_promised_bound` | 372 | `P3.guard_holds` |
| `commit_at_last_proposal` | 7 | `P2.locks_released` |
| `apply_intents_in_proposal_order` | 5 | `crash` |
| `ties_apply_in_arrival_order` | 8 | `P3.change` |
| `write_overtakes_undecided_intent` | 5 | `crash` |
| `running_bounds_ignore_promise` | 163 | `P3.guard_holds` |
| `guard_fails_at_shared_proposal` | 16 | `P3.guard_failure` |
| `new_leader_forgets_promise` | 407 | `P3.guard_holds` |
| `new_leader_skips_committed_writes` | 15 | `P1.all_sites_commit` |
| `recovery_always_selects_abort` | 6 | `P1.all_sites_commit` |
| `witness_breaks_promise` | 6 | `P1.change_is_committed` |
| `participant_aborts_on_timeout` | 5 | `P1.all_sites_commit` |
| `participant_never_asks_witness` | 6 | `P2.locks_released` |
| `revocation_overrides_second_witness` | 6 | `P1.change_is_committed` |
| `new_leader_commits_after_revocation` | 660 | `P1.all_sites_commit` |
| `witness_accepts_after_deadline` | 348 | `P2.no_commit_after_deadline` |
| `witness_replies_from_applied_state` | 118 | `P1.all_sites_commit` |
| `follower_acknowledges_before_sync` | 23 | `progress.commit_after_repair` |
| `restarted_replica_trusts_its_disk` | 581 | `crash` |
| `checkpoint_omits_witness_state` | 287 | `P1.all_sites_commit` |
| `checkpoint_omits_votes` | 2 | `crash` |
| `checkpoint_omits_open_blocks` | 6 | `crash` |
| `checkpoint_omits_unapplied_commits` | 27 | `crash` |
| `checkpoint_omits_change_stream` | 6 | `stream.continuity` |
| `child_does_not_wait_for_parent` | 5 | `crash` |
| `duplicate_handoff_runs_again` | 6 | `P4.one_outcome` |
| `retry_repeats_committed_child` | 11 | `P4.repeat_until_committed` |
| `checkpoint_omits_episodes` | 73 | `P4.sample_fires_once` |
| `firing_does_not_wait_for_earlier_samples` | 6 | `P4.sensor_order` |
| `new_leader_does_not_order_firings` | 71 | `P4.sensor_order` |
| `child_keeps_its_parents_timestamp` | 5 | `P4.parent_is_first` |
| `validation_ignores_newer_write` | 5 | `P3.result` |
| `read_ignores_undecided_intent` | 1 | `P3.change` |
| `new_leader_ignores_read_timestamps` | 221 | `P4.parent_is_first` |
| `commit_ignores_data_deadline` | 27 | `P3.reading_is_fresh` |
| `watermark_closes_unacknowledged_block` | 203 | `P1.all_sites_commit` |
| `watermark_closes_inherited_block` | 37 | `progress.locks_released` |
| `tombstones_dropped_early` | 62 | `P3.change` |
| `participant_votes_on_closed_block` | 1516 | `progress.locks_released` |
| `acknowledge_before_outcome_is_logged` | 250 | `P1.all_sites_commit` |
| `unlogged_block_is_never_aborted` | 4 | `progress.locks_released` |
| `request_ignores_horizon` | 2 | `P4.one_outcome` |

## 100,008 seeds with cut links and steps of whole sites

Seeds 43,000,001 to 43,100,008 at cfc44ce had 14 failures.

| Seeds | Check | State |
|---|---|---|
| 43052852 | `P3.session_order` | Fixed. A read of a locked row raised a reader's timestamp to another site's clock, which was 8 hours ahead. Home answered before logging that ceiling and lost power. Its next leader rightly distrusted the client's timestamp, and so ordered its next transaction earlier. |
| 43067272 | `P5.shedding_order` | Fixed. Shed calls that expired in the queue were aborted, not refused. |
| 43015426, 43019202, 43043923, 43060550, 43098479 | `P2.resolved_after_repair` | Fixed. I had guessed an unseen clock step. A leader saw the step and announced its time, but lost power before logging it: `clock-steps.md`. |
| 43008237, 43016169 | `P2.locks_released`, `P2.outcome_in_time` | Fixed. Each had one fault: `late-locks.md`. |
| 43009526, 43086983 | P2 | Fixed. A new leader checked inherited firings only at its first retry. |
| 43025457, 43071721, 43090376 | P2 | Open. Each needs two faults within 24 ms: `late-locks.md`. |

## Two more runs of 100,008 seeds

One at 50f02e2 had 14 failures, and one with site incarnations had 1. No change between them addresses those failures, and the counts of
most faults and checks agree within 10%, so I cannot explain the difference. Assume the higher rate. The next section traces them.

| Seeds | Failure |
|---|---|
| 61064022 | Fixed. A reply from before a step of 8 hours arrived 270 ms late and set the client's estimate of site time back, so the site refused its DDL as overdue. |
| 61078430 | A lock 1.5 ms late with **one** fault, a slow CPU at a lone replica |
| 61005303, 61008542, 61009165, 61014012, 61016090, 61028454, 61030488, 61032741, 61051420, 61069610, 61073642, 61078939, 62093758 | An unknown answer or a late lock, with several faults, most with a slow CPU or a cut link |
| `partitions` 63001528, 63001945, 63001973, 63002720, 63003019, 63004555 | The same checks. `cut-links-and-splits.md` traces a similar seed |

## Tracing the late seeds

Seeds 61... fail at 50f02e2, 62... and 63... (`partitions`) at 9fa9504, and 71... at 63e7313. H is home, and W1 and W2 are its witnesses.

| Cause | Problem | Change |
|---|---|---|
| Undetected cut | A relay needed 5 ms of silence, or a report of 25 ms after a one-way cut. A message that was lost before then was repeated too late. | The first 8 messages near a deadline in each 20 ms are always relayed. |
| Ballot 5 | It invalidates W1's reply to the revocation. After a fixed interval, it was too late if W1 had failed, and too early if that reply was relayed. | It is timed by the client's timeout. |
| Queued acceptance | A slow H logged its promise and received an acceptance in one poll, and sent the revocation first. | It sends revocations at the end of the poll. |
| Overridden recovery | The revocation reached W1 1 ms before W2's reply, which cost another round trip. | W1 defers it until that reply is overdue. |

The needed faults are read from the traces, not found by removing faults. A change that adds messages shifts every later random draw, and
most seeds then passed only because their faults had changed. So I replayed each seed's recorded faults, enabled the changes 28 ms before the
deadline, and drew the later delays and load in 10 ways. The three numbers are the failing runs of those 10: without a change, with only the relays, and with
all four changes. "Exact" means that the original schedule passes with only that row's change.

| Seed | Needed faults | Cause | Failing runs | State |
|---|---|---|---|---|
| 61078430 | **One:** a slow H in a burst | Queued acceptance | 0, 1, 1 | Exact, but one replay is still late |
| 71096177 | **One:** a slow H in a burst, which hands over | Overridden recovery | | Fixed, exact |
| 61078939 | **One:** H cannot hear either witness | Undetected cut | 10, 1, 1 | Reduced |
| 63004555 | **One:** H is cut from both witnesses | Ballot 5 too early | 7, 8, 2 | Exact; reduced |
| 61005303 | W1's site is slow, and W2's leader dies | Ballot 5 too late | 0, 0, 0 | Fixed, exact |
| 61030488 | W1 cannot receive, and W2's leader dies | Ballot 5 too late | 10, 10, 0 | Fixed, exact |
| 63001973 | H is cut from both witnesses, and W1 from W2 | Ballot 5 too early | 9, 9, 0 | Fixed, exact |
| 61009165 | H hands over, and W1's site pauses | Overridden recovery | 10, 9, 0 | Fixed |
| 61008542 | W2's disk stalls, and H is cut from W1 | Undetected cut | 1, 0, 0 | Fixed, on weak evidence |
| 61016090 | A one-way cut, and failovers at H and W1 | Undetected cut | 4, 0, 0 | Fixed |
| 61028454 | H's disk stalls, and W1 is cut from W2 | Undetected cut | 10, 0, 0 | Fixed |
| 63001528 | Two one-way cuts | Undetected cut | 10, 0, 0 | Fixed |
| 71055866 | W2 is cut from W1, and then cannot hear H | Undetected cut | | Fixed: the abort is relayed 17 ms before the limit |
| 61051420 | H cannot hear either witness, and W1's disk fails | Undetected cut | 10, 2, 1 | Reduced |
| 63002720 | Two one-way cuts | Undetected cut | 10, 1, 1 | Reduced |
| 61069610 | H's leader dies, and its successor is cut from both witnesses | Undetected cut | 0, 1, 1 | **Miss:** no gain shown |
| 61073642 | W2's disks are slow, W1 fails over, and H is cut from both | A failover, then relays | 10, 6, 6 | **Miss** |
| 61014012 | W1's disks are slow, H is cut from W2, and H fails over | A relayed revocation after a failover | 4, 7, 7 | **Miss** |
| 61032741 | Both witnesses are slow, and H's leader dies | A slow revocation after a failover | 4, 3, 3 | **Miss** |
| 62093758 | A participant is cut from H and W2, and its leader pauses | The relayed abort reaches only the paused leader | 10, 10, 10 | **Miss** |
| 63001945 | Two one-way cuts among the deciders | Each ballot needs a relay | 4, 4, 5 | **Miss** |
| 63003019 | W2 is isolated, and W1 cannot hear H | The only relay is far away | 10, 10, 10 | **Miss** |

Not every miss has its faults within one failover time. The two cuts of 63001945 are 50 ms apart, those of 63003019 27 ms, and the
faults of 62093758 32 ms. Their common cause is that **no control point reserves time for a relay**, even around a known cut.

Fresh seeds are too few to show a gain:

| Variant | Failing seeds before | With the relays and home's two changes | With all four |
|---|---|---|---|
| `standard` | 0 of 6,000 | 0 of 6,000 | 0 of 3,000 |
| `partitions` | 3 of 3,000 | 1 of 3,000 | 2 of 3,000 |
| `dense_faults` | 1 of 3,000 | Not run | 2 of 3,000 |

The last column's failures are open: `partitions` 64041047 and 64042341, and `dense_faults` 64041404 and 64041429, at caf28f0 with the change
of db6c306. The first has **one fault**. It cuts a participant from its three nearest sites, its first request after that is not relayed, and a relayed
round trip takes 33 ms.

The cost is 3.3 times as many relayed messages in `standard`, and 0.6% fewer commits in each of two runs of 3,000 seeds. `partitions` had 0.2%
more. I did not find the reason, or measure a real cluster.

| Option | Verdict |
|---|---|
| Relay every message near its deadline | Not built. Each costs up to six more messages, and delay brings more of them. |
| A separate redundancy budget for ballots | Failed. In 71096177 the witnesses had spent their 32 copies, so H's next leader lacked their acceptances. The ballots alone exceeded 32 too. |
| Always await W1 if ballot 5 would end late | Failed 61030488, whose ballot was in time although the estimate was not. It now applies only to a relayed ballot. |
| Abort instead of proposing while both witnesses are silent, or reserve a relay's delay around a known cut | Not built. It is the next candidate for the misses. |

## Malformed messages

All 23 in 4,000 seeds at 50f02e2 came from seed 61002594, and none was a decoding error. The clocks stepped back by 8 hours and forward again, which
advanced a lone replica's steady time by 8 hours. Its client learned that time. The replica's disk was slow, and it lost power before logging the step.
After the restart, that client's requests had deadlines 8 hours ahead, so the leader dropped and counted them, and they ended as `outcome_unknown`.
New requests committed 70 ms after the restart. Dropping them is intended, so nothing changed.

## A false failure of `P3.follows_load`

A new leader's timestamps start up to 100 ms ahead of the clocks, but the workload waited only for the clock offset after the initial load. A handover during
the load made the check fail on a correct history. The workload now starts once every clock has passed the load's timestamps. The check is unchanged.

## 100,040 seeds with rollback detection

Seeds 73,000,001 to 73,100,040 at d14beaf had no safety or progress failure, so no site was wrongly taken for rolled back. Seven missed P2's time limit,
against three of 100,008 at 63e7313, of which 71093090 is untraced.

| Seed | Cause |
|---|---|
| 73025220 | **One:** H is cut from both witnesses and a participant as it proposes. The witnesses commit in time, but most relays of their reports are behind the same cut |
| 73000956, 73034185 | W1 fails over, and then defers home's revocation for 17 and 8 ms while W2 is slow. That deferral fixed 71096177; it should probably end by the time limit |
| `partitions` 74001537 | H is cut from W1 and W2 is slow, so the revocation and its reply are both relayed |
| `partitions` 74001705 | H is isolated and the witnesses are cut from each other, so their ballot is relayed |
| `partitions` 74004241 | W1 is isolated, and each message between H and W2 takes over 10 ms through a relay |
| `partitions` 74003484, 74004375 | Three or more cuts around the deciders. Not traced to the end |
| 73008639, 73029999, 73037044, 73085797 | Several faults each. Not traced |

## The release's 100,000 seeds

Seeds 81000000 to 81099999 ran in interleaved chunks of 100, so each seed has one variant. Fixes landed during the run, and later chunks took the newer build:
4,800 seeds ran at e312732d, 22,500 at 9612f89e, 6,000 at f9ebb8de, 48,100 at 5ef99db5 and 18,600 at 5ad9d2b3. Earlier seeds were not repeated.
The variants of each row of [the results](../docs/simulator.md#results) had equal shares. `--sharded-ratio` is 0.25, except for `standard`: 1, and 0 for 81086527.
A seed took 0.2 (`two_faults`) to 0.7 s (`retries`) of CPU time, measured over 16 seeds of each variant on a loaded host.

### Safety and progress

| Seed | Variant | Check | Cause | State |
|---|---|---|---|---|
| 81020234 | `catalog_moves` | `catalog.at_most_once` | All clocks stepped 8 h ahead, and the writer refused a move as expired. A delayed copy arrived after the correction, and the same term applied it. | Fixed at 5ef99db5 |
| 81025011 | `site_recovery` | `recovery.commit_stands` | An interrupted command listed three commits as `in_doubt`. The sites were erased again 1.2 s later, when a ledger of 0 bytes had evicted them. The last report said that it was incomplete, and the checker saw only that one. | Checker corrected at 77ada3f2 |
| 81078976 | `site_recovery` | `P1.abort_is_final` | Both witnesses committed a block whose home was cut off. A backup took its row at site 0, and both witnesses' sites were lost. A backup has no outcomes, so the recovery aborted the block at its surviving home. The row stayed, and no line of the report names it. | **Open** |
| 81018196, 81078179 | `site_recovery` | `progress.definitions`, `progress.commit_after_recovery` | A command surveyed the site, a competitor then recovered it, and the first command fenced it with the next generation. I traced the first seed; the second has the same order of steps. | **Open** |

- **81020234.** The client's retry after a forward step has the same change id, and can have the same deadline. So the writer remembers this refusal by the request id too.
- **81025011.** Earlier `in_doubt` lines count only if the last report is incomplete, and `recovery.discard_is_true` then checks them.
- **81078976.** The simulator's backup reads only the lost sites. A whole backup would have waited for this block's intent at its home. By the code it does not wait for a block that writes only at the lost sites, and
  the home then executes the transaction again; I did not reproduce that. A fix needs the backup to record the commits that it contains, or the report to list such a block and its home to answer `outcome_unknown`.
- **81018196.** Comparing generations would not help, because the competitor resumed the generation that the first command had seen. A survivor would have to refuse a fence that was planned before the site's admission.

The open bugs have no script yet.

### Time limits

| Cause | Seeds | Evidence |
|---|---|---|
| A restarted decider or home waits for a dead neighbor | `standard` 81011757, 81035437, 81065434; `upgrade` 81008415; `wide_sheds` 81042508; `retries` 81055924; `dense_faults` 81098822 | Late locks. Each trace has that wait's echo requests around the deadline. In 81008415 the home then took a lock for a request that had expired while it waited. |
| A handoff's source fails over near its notice, after other faults | `retries` 81004347, 81082103, 81089182; `membership` 81065232; `standard` 81086527 | 81004347 is traced, and 0.2 ms late. The others are classified by their faults and elections. |
| A handoff is reported as unknown at the first contact of two sites, without a fault | `standard` 81030817, 81071723; `one_fault` 81078005; `retries` 81089043 | Each handoff is relayed and lacks its home's incarnation, as in [the open bug](bugs/handoff_notice_without_fault.md). |
| **One fault:** the home's leader is very slow, or pauses repeatedly | `one_fault` 81049121; `retries` 81087599 | `outcome_unknown`. Its successor was elected 15 ms after the deadline. |
| With `nearest_sites`, a leader hands over just after it has fired an expired child | `standard` 81019344 | Traced. A slow disk preceded the handover. |
| A participant is cut from both witnesses, and its home has a slow CPU | `partitions` 81093920 | Only the fault list |
| DDL after a center's loss: the writer's successor begins a new run, and waits 500 ms for that center | `catalog_moves` 81050012 | 1.03 s. I did not find why it began a run. |
| The same: the client keeps waiting for the lost center's confirmation | `catalog_moves` 81064832, 81079025 | The scripts committed within 50 ms, and returned after 1.8 and 1.3 s. The clients had the Hello interval of 7 s, which may be why. |
| The same: the client has not heard of the last move | `catalog_moves` 81079950 | With that Hello interval too. It waited for the previous writer, which was the lost center, until its timeout of 10 s. |

### Earlier seeds

At 63c1fa6b, `standard` 7300277 passes, with [its fix](clock-steps.md#a-failover-soon-after-a-restart). `wide_sheds` 367, `dense_faults` 388, `speculative_guards` 1114 and 1866, and `signals` 1594 pass too.
Their schedules may have changed, so that shows no fix, and they stay untraced. `dense_faults` 251 still fails `P2.notice_in_time`: a handoff's home has no leader, and its source's leader crashes 9 ms after the deadline,
before its notice. The successor leads only at the time limit, and then first waits for a reply.

## The variants and checks in detail

### What a seed draws

| Part | Range |
|---|---|
| Topology | 1 to 7 sites of 1 to 4 shards, and which tables are split; 1, 3 or 5 replicas; `same_site` or `nearest_sites` |
| Network | Round trips of 1 to 26 ms; jitter, loss, reordering, and duplicates up to 400 ms late |
| Options | Intents on or off; checkpoints from every 500 bytes; stream retention from 4 KB; clock offsets |
| Transactions | A subset of the operations in `sim/model/`: blind writes, `CHECK` and cross-site guards near their bounds, exact reads, inserts, deletes, range scans, reads of readings, the four couplings, contingencies, remote and cyclic cascades. Some run as interactive transactions, which may roll back or be abandoned. |
| Other load | Sensors with alarms, silences, late and duplicate samples; rules with each repeat policy, and on expiry, a timer and durable rows; online DDL; a paused subscriber; overload bursts |
| Node faults | Pause, periodic pause, kill, power loss, failed or slow disk, slow CPU, one-way and full partitions, session reset, handover, clock steps of 50 ms. On a minority only: empty disk, old disk, clock steps of 8 hours. |
| Site faults | Pause, independent stalls of every node, power loss, slow disks, one-way and full partitions, up to three cut links, a lossy or slow link. On a site or the whole cluster: power loss, and clock steps of 50 ms, 1 s or 8 hours, at once or within 10 ms. |

Most faults strike a leader within 3 ms after it sends a site message of a randomly chosen type.
Most node faults strike its whole machine: the same replica of each of the site's shards.

The network is modelled per message, without bandwidth or egress priorities. Only a link with a rate limit, as in
`tests/engine/narrow_link_test.cpp`, runs the real send queue and connection. The disk models the
`LogStore` contract, not files. The transport and the file formats have their own tests. CPU time is
1 µs for each unit of `Shard::get_work_count()`. A slow CPU adds up to 400 µs for each unit, which the
node sees as stolen time and not as its own work, so a leader hands over.

#### Variants

| Variant | Change to the seed's scenario |
|---|---|
| `standard` | None |
| `dense_faults` | 3 or 5 replicas, and a node fault or site pause about every 50 ms. No random loss, clock steps or session resets, which suspend P2's time limits. |
| `full_blocks` | About every 60 ms, a client also submits up to 8, 24 or 80 random calls at once. They have one criticality and their own deadlines, so they share blocks. |
| `contended_guards` | At least 3 sites with 3 or 5 replicas. Only guarded writes, on 3 rows a site, also in batches of up to 8. A handover, kill, site pause or degraded link about every 30 ms, so new leaders inherit promises. |
| `speculative_guards` | `ON UPDATE` rules, `IF` and `CASE` on values that keep crossing their thresholds, also over two sites and missing rows. Half of the seeds have the faults of `contended_guards`. |
| `wide_sheds` | Range updates and deletes on up to 1,100 rows a site, among writes of other columns, inserts and deletes. Half of the seeds have frequent failovers. |
| `live_sensors` | Sensors report every 5 to 25 ms, and select the branches and the written rows of calls and children. Half of the seeds have frequent failovers. |
| `protection_schemes` | Four more sensors a site, whose rules have a pickup delay, hysteresis, `OLD`, and one hold-off for all sites. A shadow rule with a hold-off watches the other sensors. |
| `signals` | 2 s and few transactions. Two sensors a site have rules with windows and a setting, whose values, episodes and reports must equal a model's. Delayed steps must run once and at their time, unless a short disarming cancels them. |
| `retries` | Three more sensors a site, whose checks trigger 3 to 6 children with explicit and default keys, other homes, contingencies and descendants. About a quarter fail, and the keys change between samples. One check only reads, one logs and one debits. |
| `history` | As `sensor_retirement`, with late, lost and NaN frames. Each query of their history must have every stored sample, or fail for a reason. |
| `sensor_retirement` | Up to 3 sites, 5 s and few transactions. Sensors fall silent for seconds, return and are deleted, while queries check that none vanishes or fires otherwise. |
| `upgrade` | Nodes change between this version and the [next](../docs/formats/versions.md), also during and after the finalization. |
| `catalog_moves` | DDL races with moves of the catalog. Every site must end with the scripts that were confirmed, and DDL must return within 1 s of losing a center. |
| `site_recovery` | Sites lose their disks or keep running behind a partition, and are [recovered](../docs/site-recovery.md) from any source by interrupted and competing commands. Its own workload and checker compare every row with the answers and the report. |
| `membership` | About every 100 ms, a shard changes its voters among six nodes, which return on old or empty disks. It counts as available with one faulty node. |
| `partitions` | At least 4 sites, always with remote children, and no random loss. The only faults are partitions and cut links. |
| `one_fault`, `two_faults` | At least 3 sites, 200 ms of frequent transactions with timeouts from 10 ms, and no random loss. One fault, or two about 20 ms apart. |

All checks apply in every variant.

### Checks

After the load, the simulator repairs every fault, waits for the work to end, resolves unknown
outcomes, and checks what the clients saw.

| Prefix | Checks |
|---|---|
| `P1` | The answer, the outcome stream and `get_outcome` agree. A commit changed all of its rows, nothing else changed any, and the final rows equal the model's. |
| `P2` | Answers, outcome records and lock releases come by the deadline + 20 ms. No commit is decided after its deadline. Unknown outcomes resolve after repair. |
| `P3` | A replay in the order (timestamp, writers before readers, id) on a separate C++ model reproduces every result, change and guard failure. A client's transaction follows its earlier commits, and those of others within the [bound on real-time order](../docs/transactions.md#isolation). Each reading used was the current version, and fresh. Every transaction follows the initial load; if a majority of some shard's clocks steps in the next 100 ms, a transaction or its child may precede the load of a site other than its home. |
| `P4` | Exactly the model's children have outcomes. They commit only after their parents, a contingency only instead of its action, and rules fire on each edge and as their repeat policy, pickup delay and reset condition state. A sample fires a rule again only if a restart has aborted its previous firing or a descendant. No two firings write within a hold-off, except by the size of a forward step while its whole site was down, and none writes in shadow mode. |
| `retry` | Each of the [five rules](../docs/rules.md#retries), from the samples and outcomes alone. A failed key starts again, and every report is true. |
| `P5` | In a burst, the top class is not refused more than the lowest. |
| `stream` | Subscribers agree, gaps are announced, and a row's changes are in serial order. |
| `cursor` | In the seeds with short streams, an actuator that is mostly down receives every record of its tables, without a gap below `cursor_retention_bytes`. |
| `events` | In the half of the seeds that turn it on, the event log has every firing of its criticality, once and in order. |
| `progress` | Within 5 s for each step: locks are released, every site commits, and every replica catches up. |

Safety checks always apply, except that the replay is skipped if retention caused a gap in a stream.
Freshness is checked until a majority of some shard's clocks has stepped. The time limits of P2 are
checked if, in addition, the links have no random loss and the shard has a healthy majority. A **path** joins two such shards
in both directions, directly or through a third site.

| Due by the deadline + 20 ms | If |
|---|---|
| A lock's release | Its site has a path to two of the three deciders |
| A known outcome | Its home lacks a path to at most one site |
| An outcome or `outcome_unknown` on the stream | Always |
| Either, for a remote child | Also, its parent wrote at its site, or has a known outcome and a path there |

A node counts as faulty, and a link as cut, until 250 ms after its repair, or until a sync that the fault delayed completes,
if that is later.

A lock is checked against its attempt's deadline, which can be earlier than P2 requires. After a leader
fault with `nearest_sites`, it is checked against its transaction's.

### Results

`firmdb-sim --variant VARIANT --seeds FIRST..LAST --max-failures 100`:

| Variant | Seeds | Failing seeds |
|---|---|---|
| `standard`, `dense_faults`, `full_blocks`, `two_faults` | 5,000 each | 1 each |
| `protection_schemes` | 5,000 | 2 |
| `one_fault`, `partitions`, `contended_guards` | 5,000 each | 0 |

These figures are of 081f180. At 584b0059, 4 of 20,000 new `standard` seeds [failed a timing check](final-audit.md#failures), and none a safety check.
Each failure in the table is a late or unknown answer or a late lock after at least two faults. `tests/engine/fault_sweep_test.cpp`
has scripts of the causes, and the [journal](bugs/remaining-time-limit-misses.md) has further runs.
A seed identifies a run only on the same code: any change to the engine changes which seeds fail.
A seed can miss P2's time limit if its faults break a [timing assumption](../docs/promises.md#timing-assumptions),
such as two failovers near one deadline. It counts as failing.

About a third of the mutations name a test. The last full run detected all of its 100 mutations, in about
5 minutes with `--jobs 12` on a 32-vCPU machine.
