/* Forget records and watermarks. A watermark is reduced to whether it closes each block. */

/* Home waives the acknowledgement of an abort by a site that it cannot reach, which may be any. */
#define can_forget_at_home(a) \
  (IS_READY && attempt[a].decider[HOME].is_chosen && !(log_tail??[forget_record, a]) && \
   (attempt[a].is_dropped || attempt[a].sent.acknowledgements == ALL_PARTICIPANTS || \
    VALUE_OF(attempt[a].decider[HOME].accepted) == ABORT || MUTATED(forget_unacknowledged)))
inline forget_at_home(a) {
  log_tail!forget_record, a
}

#define IS_BELOW_FLOOR(t, a) \
  (a < attempt_count && (t >= attempt[a].term || MUTATED(earlier_term_answers_forgotten)) && \
   (t == attempt[a].term || attempt[a].outcomes != 0 || !MUTATED(unseen_block_stays_open)))
#define IS_EXCEPTION(t, a) \
  ((HAS(leader[t].recorded_attempts, a) && \
    (t == attempt[a].term || !MUTATED(inherited_block_is_no_exception))) || \
   (HAS(leader[t].started_attempts, a) && !MUTATED(forgotten_before_logged)))

/* Any leader, deposed or not, publishes a watermark or answers an inquiry with abort. Without
 * COLLECTS, that adds nothing to an abort that home has sent. */
#define can_answer_forgotten(t, a) \
  (leader[t].state != 0 && !attempt[a].sent.forgotten && IS_BELOW_FLOOR(t, a) && \
   !IS_EXCEPTION(t, a) && (COLLECTS || !HAS(attempt[a].sent.home_decisions, ABORT)))
inline answer_forgotten(t, a) {
  attempt[a].sent.forgotten = true;
  REACH(unseen_block_closed, t > attempt[a].term && attempt[a].intents != 0 &&
                             attempt[a].outcomes == 0)
}

#define can_close_at_participant(a, p) \
  (COLLECTS && attempt[a].sent.forgotten && !HAS(attempt[a].closed_participants, p))
inline close_at_participant(a, p) {
  ADD(attempt[a].closed_participants, p);
  REMOVE(attempt[a].tombstones, p)
}

/* A delayed watermark, or that of a deposed leader, leaves the block open. */
#define can_reopen_block(a, p) \
  (MUTATED(watermark_replaces_earlier) && HAS(attempt[a].closed_participants, p))
inline reopen_block(a, p) {
  REMOVE(attempt[a].closed_participants, p)
}

#define can_close_at_witness(a, w) \
  (COLLECTS && HAS_WITNESSES && \
   (attempt[a].sent.forgotten || MUTATED(witness_forgets_before_home)))
inline close_at_witness(a, w) {
  ADD(attempt[a].closed_witnesses, w);
  clear_decider(a, w)
}

#define can_answer_closed(a, w) \
  (IS_CLOSED_AT(a, w) && attempt[a].sent.recover && !MUTATED(closed_witness_ignores_recovery))
inline answer_closed(a, w) {
  ADD(attempt[a].sent.witness_decisions, ABORT)
}
