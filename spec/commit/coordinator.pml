/* What a leader of home does, whether it is current or deposed. Every timeout may fire at once. */

#define OWN(t) attempt[leader[t].own_attempt]
#define IS_SERVING(t) (leader[t].state == idle && leader[t].has_request && !KNOWS_COMMIT(t))
#define KNOWS_COMMIT(t) (t >= first_term_with_commit)

#define can_start_attempt(t) (IS_SERVING(t) && attempt_count < ATTEMPTS)
inline start_attempt(t) {
  leader[t].state = voting;
  leader[t].own_attempt = attempt_count;
  OWN(t).term = t;
  OWN(t).sent.prepare = true;
  append_record(t, attempt_record, attempt_count);
  attempt_count++
}

#define can_propose_commit(t) \
  (leader[t].state == voting && OWN(t).sent.votes == ALL_PARTICIPANTS && \
   (HAS(leader[t].recorded_attempts, leader[t].own_attempt) || MUTATED(propose_before_logged)))
inline propose_commit(t) {
  leader[t].state = proposed;
  if
  :: HAS_WITNESSES -> ADD(OWN(t).sent.proposals, 0)
  :: else -> leader[t].state = committing; append_record(t, commit_record, leader[t].own_attempt)
  fi
}

/* A no vote, or the control point. A participant treats the abort like "forgotten". */
#define can_abort_attempt(t) \
  (leader[t].state == voting || (leader[t].state == proposed && MUTATED(abort_after_proposal)))
inline abort_attempt(t) {
  check_outcome(leader[t].own_attempt, ABORT);
  OWN(t).sent.forgotten = true;
  append_record(t, forget_record, leader[t].own_attempt);
  leader[t].state = idle;
  leader[t].own_attempt = 0
}

/* An abort or a refusal. The leader remembers it, so that a duplicate request starts nothing. */
#define can_answer_abort(t) IS_SERVING(t)
inline answer_abort(t) {
  leader[t].has_sent_abort = true;
  WHEN(!MUTATED(leader_forgets_answer), leader[t].state = answered);
  WHEN(IS_CHILD, append_record(t, child_abort_record, 0))
}

#define can_answer_forgotten(t, a) \
  (leader[t].state != 0 && a < attempt_count && !attempt[a].sent.forgotten && \
   (t >= attempt[a].term || MUTATED(earlier_term_answers_forgotten)) && \
   !HAS(leader[t].recorded_attempts, a) && \
   (leader[t].state != voting || leader[t].own_attempt != a || \
    MUTATED(forgotten_before_logged)))
inline answer_forgotten(t, a) {
  attempt[a].sent.forgotten = true
}

#define can_revoke_attempt(t) (leader[t].state == proposed || leader[t].state == inherited)
inline revoke_attempt(t) {
  leader[t].state =
    (t == current_term && OWN(t).decider[HOME].promised == 0 -> promising : revoking);
  WHEN(MUTATED(revoke_before_promise), send_revocation(leader[t].own_attempt));
  append_record(t, revoke_record, leader[t].own_attempt)
}

/* A deposed leader's revocation is the same as a delayed one. */
#define can_finish_promise(a) \
  (CURRENT.state == promising && CURRENT.own_attempt == a && attempt[a].decider[HOME].promised != 0)
inline finish_promise(a) {
  CURRENT.state = revoking;
  send_revocation(a)
}

/* The remaining steps only append, so a deposed leader that takes them has no effect. */

/* The set of ACCEPTANCE(ballot, COMMIT) for every ballot. */
#define COMMIT_ACCEPTANCES 87380

#define can_accept_commit(a) \
  ((CURRENT.state == proposed || CURRENT.state == promising || \
    (CURRENT.state == revoking && MUTATED(commit_after_revocation)) || \
    (CURRENT.state == inherited && \
     (attempt[a].decider[HOME].promised == 0 || MUTATED(commit_despite_promise)))) && \
   CURRENT.own_attempt == a && \
   (((attempt[a].sent.reports[W1] | attempt[a].sent.reports[W2]) & COMMIT_ACCEPTANCES) != 0 || \
    HAS(attempt[a].sent.witness_decisions, COMMIT)))
inline accept_commit(a) {
  CURRENT.state = committing;
  log_tail!commit_record, a
}

#define can_forget_at_home(a) \
  (IS_READY && attempt[a].decider[HOME].is_chosen && !(log_tail??[forget_record, a]) && \
   (attempt[a].sent.acknowledgements == ALL_PARTICIPANTS || MUTATED(forget_unacknowledged)))
inline forget_at_home(a) {
  log_tail!forget_record, a
}
