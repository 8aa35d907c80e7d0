/* The source of the transaction: a client or, with IS_CHILD, a read-only parent at home. */

#define can_send_request(t) \
  (!IS_CHILD && t <= current_term && t >= client_term && !leader[t].has_request && \
   !is_reported_aborted)
inline send_request(t) {
  client_term = t;
  leader[t].has_request = true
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
  leader[t].has_request = value == COMMIT
}

#define can_start_child_early(t) (MUTATED(child_precedes_parent_record) && can_run_parent(t, COMMIT))
inline start_child_early(t) {
  leader[t].has_request = true
}
