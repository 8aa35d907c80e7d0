/* The commit protocol of docs/commit-protocol.md, with each attempt in a block of its own.
 * checks.txt sets the bounds: TERMS (2 or 3), ATTEMPTS (1 or 2), PARTICIPANTS (1 or 2), MAX_BALLOT
 * (0 to 5, for the logged ballots; 0 means that there are no witnesses), IS_CHILD, COLLECTS
 * (whether witnesses and participants log watermarks), FENCES (whether home's horizon may pass the
 * client's deadline) and STARTS_EARLY (whether a child may start before its parent is decided). */

#ifndef FENCES
#define FENCES 0
#endif
#ifndef STARTS_EARLY
#define STARTS_EARLY 0
#endif

#define HAS_WITNESSES (MAX_BALLOT > 0)

mtype = {
  /* Mutations. */
  propose_before_logged, abort_after_proposal, revoke_before_promise, revoke_without_witness,
  serve_before_catch_up, ignore_inherited_attempt, leader_forgets_answer,
  client_accepts_earlier_term, child_precedes_parent_record, earlier_term_answers_forgotten,
  forgotten_before_logged, forget_unacknowledged, acknowledge_without_logging,
  participant_times_out, no_tombstone, prepare_ignores_watermark, witness_ignores_promise,
  witnesses_ignore_ballot_0, two_partners, learn_despite_promise, witness_forgets_before_home,
  no_witness_recovery, no_home_ballot, override_after_own_ballot, override_at_second_witness,
  first_witness_announces_abort, unlogged_ballot_without_acceptance, commit_despite_promise,
  commit_after_revocation, closed_witness_joins_ballots, inherited_block_is_no_exception,
  watermark_replaces_earlier, unseen_block_stays_open, tombstone_for_closed_block,
  closed_witness_ignores_recovery, drop_inherited_slot, drop_not_logged, restart_on_revocation,
  client_answered_before_abort_record, no_client_tombstone, no_fence, horizon_falls,
  tombstone_expires_before_horizon, early_child_is_proposed, witness_forwards_proposal,
  witnessed_child_skips_parent_log,
  /* Cases. */
  deposed_leader_aborts, accepted_fenced_and_silent, prepare_follows_abort, retry_races_attempt,
  parent_lost_after_child_started, decision_collected_while_paused,
  witnesses_abort_collected_commit, unseen_block_closed, restart_before_abort_applied,
  duplicate_after_tombstone_expired, inherited_child_dropped
};

#include "common.pml"
#include "commit/state.pml"
#include "commit/home_log.pml"
#include "commit/coordinator.pml"
#include "commit/requester.pml"
#include "commit/participant.pml"
#include "commit/ballots.pml"
#include "commit/collection.pml"
#include "commit/progress.pml"

#define LEADER_STEPS(t) \
  STEP(send_request, t) STEP(run_parent, t, COMMIT) STEP(run_parent, t, ABORT) \
  STEP(start_child_early, t) STEP(start_attempt, t) STEP(propose_commit, t) \
  STEP(abort_attempt, t) STEP(revoke_attempt, t) STEP(answer_abort, t) STEP(receive_abort, t) \
  STEP(append_abort, t) STEP(admit_request, t) STEP(advance_horizon, t) \
  STEP(answer_forgotten, t, 0) STEP(answer_forgotten, t, (ATTEMPTS - 1))

#define PARTICIPANT_STEPS(a, p) \
  STEP(vote_yes, a, p) STEP(log_decision, a, p, COMMIT) STEP(log_decision, a, p, ABORT) \
  STEP(acknowledge_unlogged, a, p) STEP(close_at_participant, a, p) STEP(reopen_block, a, p)

#define WITNESS_STEPS(a, w) \
  STEP(receive_proposal, a, w, 0) STEP(receive_proposal, a, w, 1) STEP(receive_proposal, a, w, 3) \
  STEP(start_ballot, a, HOME, w, 0, MAX_BALLOT) STEP(close_at_witness, a, w) \
  STEP(answer_closed, a, w) \
  STEP(join_ballot, a, w, 2) STEP(join_ballot, a, w, 3) \
  STEP(join_ballot, a, w, 4) STEP(join_ballot, a, w, 5)

#define ATTEMPT_STEPS(a) \
  STEP(accept_commit, a) STEP(forget_at_home, a) STEP(send_unlogged_ballot, a) \
  STEP(finish_promise, a) STEP(request_recovery, a) STEP(start_ballot, a, W1, W2, 0, MAX_BALLOT) \
  STEP(learn_at_home, a, COMMIT) STEP(await_abort, a) STEP(forward_commit, a) \
  STEP(learn_at_witness, a, COMMIT) STEP(learn_at_witness, a, ABORT) \
  WITNESS_STEPS(a, W1) WITNESS_STEPS(a, W2) PARTICIPANT_STEPS(a, 0)

active proctype system() {
  do
  STEP(begin_term) STEP(apply_record) STEP(elect_leader) STEP(expire_tombstone_early)
  LEADER_STEPS(0)
  LEADER_STEPS(1)
  ATTEMPT_STEPS(0)
#if TERMS > 2
  LEADER_STEPS(2)
#endif
#if ATTEMPTS > 1
  ATTEMPT_STEPS(1)
#endif
#if PARTICIPANTS > 1
  PARTICIPANT_STEPS(0, 1)
#endif
#if ATTEMPTS > 1 && PARTICIPANTS > 1
  PARTICIPANT_STEPS(1, 1)
#endif
  :: atomic { d_step { HAS_WITNESSES -> check_progress(HOME) }; break }
  :: atomic { d_step { check_progress(W1) }; break }
  :: atomic { d_step { HAS_WITNESSES -> check_progress(W2) }; break }
  :: atomic { d_step { COLLECTS -> check_collection() }; break }
  od;
end_of_search:
  false
}
