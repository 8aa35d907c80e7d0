/* The source of the transaction: a client or, with IS_CHILD, a parent at home. */

#define can_send_request(t) \
  (!IS_CHILD && t <= current_term && t >= client_term && !leader[t].has_request && \
   !is_reported_aborted)
inline send_request(t) {
  client_term = t;
  leader[t].has_request = true;
  REACH(duplicate_after_tombstone_expired, committed_attempts != 0 && is_horizon_logged &&
                                           !IS_UNDECIDED(0) && !leader[t].has_outcome)
}

/* The request may be duplicated, so it can arrive again after the transaction has ended. */
#define can_admit_request(t) \
  (FENCES && leader[t].state == idle && leader[t].has_request && !leader[t].is_admitted && \
   !leader[t].has_outcome && (!leader[t].is_fenced || MUTATED(no_fence)))
inline admit_request(t) {
  leader[t].is_admitted = true
}

/* The leader's clock passes the deadline, rightly or not. The leader forgets its unlogged answer
 * now, and the tombstone when it applies the record. */
#define can_advance_horizon(t) (FENCES && leader[t].state != 0 && !leader[t].is_fenced)
inline advance_horizon(t) {
  leader[t].is_fenced = true;
  append_record(t, horizon_record, 0);
  WHEN(leader[t].state == answered, leader[t].state = idle; leader[t].is_admitted = false)
}

#define can_expire_tombstone_early() \
  (MUTATED(tombstone_expires_before_horizon) && CURRENT.has_outcome && CURRENT.is_fenced)
inline expire_tombstone_early() {
  CURRENT.has_outcome = false
}

/* An abort binds only its term. An answer of commit is sent only after choose_at_home(). */
#define can_receive_abort(t) \
  (!IS_CHILD && leader[t].has_sent_abort && !is_reported_aborted && \
   (t == client_term || MUTATED(client_accepts_earlier_term)))
inline receive_abort(t) {
  report_abort()
}

/* A later leader runs the parent again if its record was lost, and may reach the other value. */
#define can_run_parent(t, value) (IS_CHILD && leader[t].state != 0 && !leader[t].has_run_parent)
inline run_parent(t, value) {
  leader[t].has_run_parent = true;
  append_record(t, parent_record, value);
  leader[t].has_request = value == COMMIT;
  /* Without witnesses, only a later record of the same log can commit the child. */
  WHEN(STARTS_EARLY && (!HAS_WITNESSES || MUTATED(witnessed_child_skips_parent_log)),
    leader[t].has_parent_commit = value == COMMIT)
}

#define can_start_child_early(t) \
  ((STARTS_EARLY || MUTATED(child_precedes_parent_record)) && can_run_parent(t, COMMIT))
inline start_child_early(t) {
  leader[t].has_request = true
}
