/* Reads, validation and application at one site. */

hidden int found;
hidden int low;
hidden int high;
hidden int low_addend;
hidden int high_addend;
hidden int pending_count;
hidden int is_blocked;
/* The slots that have voted in the block that the site is serving. */
hidden int voted_slots;

/* Sets [low, high] to the values of t's share under all outcomes and orders of the other intents
 * that may precede `position`, and pending_count to the number of those. */
inline bound_share(t, s, position) {
  low = row[s]; high = row[s]; low_addend = 0; high_addend = 0; pending_count = 0;
  for (other : 0 .. TRANSACTIONS - 1) {
    WHEN(other != t && IS_PENDING(other, s) && EARLIEST_POSITION(other, s) < position &&
         !(MUTATED(slots_vote_at_once) && HAS(voted_slots, other)) &&
         (PART(other, s).state == decided || !MUTATED(ignore_undecided_intents)),
      pending_count++;
      low_addend = low_addend + MIN(ADDEND(other), 0);
      high_addend = high_addend + MAX(ADDEND(other), 0);
      WHEN(ADDEND(other) == 0,
        low = MIN(low, STORED_VALUE(other, s)); high = MAX(high, STORED_VALUE(other, s))))
  }
  low = low + low_addend - 1;
  high = high + high_addend - 1
}

hidden int exact_value;
hidden int exact_version;
hidden int cursor;

/* Sets `found` to the committed write at s with the lowest position above `cursor`, or NONE. */
inline find_next_commit(s) {
  found = NONE;
  for (other : 0 .. TRANSACTIONS - 1) {
    WHEN((PART(other, s).state == decided || PART(other, s).state == applied) &&
         LOGGED_POSITION(other, s) > cursor &&
         (found == NONE || LOGGED_POSITION(other, s) < LOGGED_POSITION(found % NONE, s)),
      found = other)
  }
}

/* Sets is_blocked if an undecided intent may precede `position`. Otherwise exact_value and
 * exact_version are the row just before it. */
inline read_exactly(t, s, position) {
  is_blocked = false;
  for (other : 0 .. TRANSACTIONS - 1) {
    WHEN(other != t && PART(other, s).state == undecided && EARLIEST_POSITION(other, s) < position,
      is_blocked = !MUTATED(read_past_intents))
  }
  exact_value = initial_value[s]; exact_version = NONE; cursor = 0;
  do
  :: find_next_commit(s);
    if
    :: found != NONE && LOGGED_POSITION(found % NONE, s) < position ->
      exact_value = (PART(found, s).state == applied -> PART(found, s).written_value
                                                      : RESULT(found, s, exact_value));
      exact_version = found;
      cursor = LOGGED_POSITION(found, s)
    :: else -> break
    fi
  od
}

#define can_serve_read(t, s) \
  (transaction[t].outcome == running && transaction[t].snapshot != 0 && READS(t, s) && \
   !PART(t, s).has_read && !PART(t, s).is_waiting)
inline serve_read(t, s) {
  WHEN(!MUTATED(read_keeps_clock), site_clock[s] = MAX(site_clock[s], transaction[t].snapshot));
  WHEN(IS_LOCKING(t) && !MUTATED(lock_holder_only_waits),
    preempt_intents(t, s, SNAPSHOT_POSITION(t)));
  /* Of the readers without locks, only a more critical one takes a lock away. */
  clear_locks(t, s, transaction[t].snapshot, (IS_LOCKING(t) || t == 0));
  read_exactly(t, s, SNAPSHOT_POSITION(t));
  is_blocked = is_blocked || (is_locked && !MUTATED(read_ignores_lock));
  PART(t, s).is_waiting = is_blocked;
  WHEN(!is_blocked,
    PART(t, s).has_read = true;
    PART(t, s).read_value = exact_value;
    PART(t, s).read_version = exact_version;
    WHEN(IS_LOCKING(t) && exact_version != NONE && !MUTATED(read_ignores_tie) &&
         PART(exact_version % NONE, s).timestamp == transaction[t].snapshot,
      end_transaction(t, aborted)))
}

/* Applies committed intents until an undecided one is first, by any validated timestamp. */
inline apply_intents(s) {
  do
  :: found = NONE;
    for (other : 0 .. TRANSACTIONS - 1) {
      WHEN(IS_PENDING(other, s) && (PART(other, s).state == decided || !MUTATED(apply_on_arrival)) &&
           (found == NONE || APPLY_POSITION(other, s) < APPLY_POSITION(found % NONE, s)),
        found = other)
    }
    if
    :: found != NONE && PART(found % NONE, s).state == decided ->
      row[s] = RESULT(found, s, row[s]);
      PART(found, s).written_value = row[s];
      PART(found, s).state = applied
    :: else -> break
    fi
  od
}

/* A site replies again, with a narrower interval, whenever its intents change. */
#define can_serve_validation(t, s) \
  (transaction[t].outcome == validating && !PART(t, s).is_waiting && (READS(t, s) || WRITES(t, s)))
inline serve_validation(t, s) {
  WHEN(!MUTATED(validation_keeps_clock),
    site_clock[s] = MAX(site_clock[s], transaction[t].timestamp));
  WHEN(WRITES(t, s) && PART(t, s).validated_timestamp == 0 && !MUTATED(timestamp_not_recorded),
    PART(t, s).validated_timestamp = transaction[t].timestamp;
    apply_intents(s);
    wake_waiters(s));
  is_locked = false;
  WHEN(READS(t, s) && !MUTATED(validation_ignores_lock),
    clear_locks(t, s, transaction[t].timestamp, true));
  PART(t, s).is_waiting = true;
  read_exactly(t, s, COMMIT_POSITION(t));
  is_blocked = is_blocked || is_locked;
  if
  :: READS(t, s) && !is_blocked ->
    PART(t, s).has_validated = true;
    WHEN(exact_version != PART(t, s).read_version && !MUTATED(reads_not_validated),
      end_transaction(t, aborted))
  :: GUARDS(t, s) ->
    bound_share(t, s, COMMIT_POSITION(t));
    PART(t, s).has_validated = true;
    PART(t, s).share_low = (is_blocked -> low : exact_value - 1);
    PART(t, s).share_high = (is_blocked -> high : exact_value - 1)
  :: else -> skip
  fi
}

#define can_resolve_intent(t, s) (!IS_ACTIVE(t) && PART(t, s).state == undecided)
inline resolve_intent(t, s) {
  PART(t, s).is_promised = false;
  PART(t, s).validated_timestamp = 0;
  if
  :: transaction[t].outcome == committed ->
    PART(t, s).state = decided;
    PART(t, s).timestamp = transaction[t].timestamp;
    WHEN(!MUTATED(commit_keeps_clock), site_clock[s] = MAX(site_clock[s], transaction[t].timestamp))
  :: else -> PART(t, s).state = 0; PART(t, s).timestamp = 0
  fi;
  apply_intents(s);
  wake_waiters(s)
}

/* A new leader lacks the validated timestamps and the locks, but starts above every timestamp that
 * was read. */
#define can_fail_over(s) (failover_count < FAILOVERS)
inline fail_over(s) {
  failover_count++;
  WHEN(MUTATED(failover_loses_clock), site_clock[s] = 0);
  for (other : 0 .. TRANSACTIONS - 1) {
    PART(other, s).validated_timestamp = 0;
    PART(other, s).lock_timestamp = 0;
    site_clock[s] = MAX(site_clock[s], PART(other, s).timestamp)
  }
  wake_waiters(s)
}

#define can_advance_clock(s) (tick_count < TICKS)
inline advance_clock(s) {
  tick_count++;
  site_clock[s]++
}
