/* Timestamp locks at one site. A lower id ranks higher. */

hidden int is_locked;

/* Sets is_locked if another transaction keeps a lock at or below `limit`. With `can_revoke`, t takes
 * away those that it outranks. */
inline clear_locks(t, s, limit, can_revoke) {
  is_locked = false;
  for (other : 0 .. TRANSACTIONS - 1) {
    WHEN(other != t && PART(other, s).lock_timestamp != 0 && PART(other, s).lock_timestamp <= limit,
      if
      :: can_revoke && t < other ->
        WHEN(!MUTATED(revoked_lock_counts), PART(other, s).lock_timestamp = 0);
        transaction[other].is_preempted = IS_ACTIVE(other);
        has_revoked = true
      :: else -> is_locked = true
      fi)
  }
  WHEN(has_revoked, has_revoked = false; wake_waiters(s))
}

/* Sets is_locked if another transaction has an undecided intent before `position`, and aborts those
 * that t outranks. */
inline preempt_intents(t, s, position) {
  is_locked = false;
  for (other : 0 .. TRANSACTIONS - 1) {
    WHEN(other != t && PART(other, s).state == undecided && EARLIEST_POSITION(other, s) < position,
      is_locked = true;
      WHEN(t < other && IS_ACTIVE(other), transaction[other].is_preempted = true))
  }
}

/* After a failover, a copy of the request can get a later grant than the one that home knows. */
#define can_serve_lock(t, s) \
  (IS_LOCKING(t) && WRITES(t, s) && transaction[t].outcome == running && \
   transaction[t].snapshot != 0 && !transaction[t].is_preempted && PART(t, s).state == 0 && \
   !PART(t, s).is_waiting && \
   (PART(t, s).lock_timestamp == 0 || PART(t, s).lock_timestamp == PENDING_TIMESTAMP))
inline serve_lock(t, s) {
  clear_locks(t, s, PENDING_TIMESTAMP, true);
  WHEN(!is_locked,
    PART(t, s).lock_timestamp = PENDING_TIMESTAMP;
    WHEN(!MUTATED(grant_ignores_intents), preempt_intents(t, s, LAST_POSITION)));
  PART(t, s).is_waiting = is_locked;
  WHEN(!is_locked,
    site_clock[s]++;
    PART(t, s).lock_timestamp = (MUTATED(grant_ignores_clock) ->
      transaction[t].snapshot : MAX(transaction[t].snapshot, site_clock[s]));
    WHEN(transaction[t].granted_timestamp == 0,
      transaction[t].granted_timestamp = PART(t, s).lock_timestamp))
}

#define can_release_lock(t, s) (!IS_ACTIVE(t) && PART(t, s).lock_timestamp != 0)
inline release_lock(t, s) {
  PART(t, s).lock_timestamp = 0;
  wake_waiters(s)
}

/* Home reads again at the timestamp of a late grant. */
#define can_raise_snapshot(t) \
  (transaction[t].outcome == running && transaction[t].granted_timestamp > transaction[t].snapshot)
inline raise_snapshot(t) {
  transaction[t].snapshot = transaction[t].granted_timestamp;
  transaction[t].has_raised_snapshot = CASE == commit_after_late_grant;
  WHEN(!MUTATED(late_grant_keeps_reads), PART(t, 0).has_read = false; PART(t, 1).has_read = false)
}
