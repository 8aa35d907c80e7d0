/* The coordinator. Its decision is atomic here; commit.pml models how it is reached. */

inline end_transaction(t, result) {
  transaction[t].outcome = result;
  transaction[t].is_preempted = false;
  transaction[t].granted_timestamp = 0;
  WHEN(result == aborted, transaction[t].timestamp = 0; transaction[t].snapshot = 0);
  for (other : 0 .. SITES - 1) {
    PART(t, other).has_validated = false;
    PART(t, other).is_waiting = false;
    PART(t, other).share_low = 0;
    PART(t, other).share_high = 0
  }
}

/* The snapshot comes from the clock of the home site, which may be either. That of a timestamp lock
 * is in the future. */
#define can_take_snapshot(t, s) \
  (transaction[t].outcome == running && !HAS_EXECUTED(t) && transaction[t].snapshot == 0)
inline take_snapshot(t, s) {
  site_clock[s]++;
  transaction[t].snapshot = site_clock[s] + IS_LOCKING(t)
}

#define HAS_VOTE(t, s) (!WRITES(t, s) || PART(t, s).state == undecided)
#define NEEDS_VALIDATION(t, s) \
  ((READS(t, s) && PART(t, 1 - s).timestamp != transaction[t].snapshot) || \
   (GUARDS(t, s) && !PART(t, s).is_promised))

#define IS_VALIDATION_NEEDED(t) \
  (!IS(t, audit) && (NEEDS_VALIDATION(t, 0) || NEEDS_VALIDATION(t, 1)))

/* Home may raise the timestamp of a slot that needs no validation by `increment`. */
#define can_collect_votes(t, increment) \
  ((increment == 0 || (raise_count < RAISES && !IS_VALIDATION_NEEDED(t) && \
                       transaction[t].snapshot == 0)) && \
   transaction[t].outcome == running && HAS_EXECUTED(t) && HAS_VOTE(t, 0) && HAS_VOTE(t, 1))
inline collect_votes(t, increment) {
  raise_count = raise_count + (increment != 0);
  transaction[t].timestamp = increment +
    (MUTATED(smallest_proposal) -> MIN(PART(t, 0).timestamp, PART(t, 1).timestamp)
                                 : MAX(PART(t, 0).timestamp, PART(t, 1).timestamp));
  REACH(transfers_in_opposite_order,
        IS(0, transfer) && IS(1, transfer) && HAS_VOTE(0, 0) && HAS_VOTE(1, 1) &&
        PART(0, 0).timestamp < PART(1, 0).timestamp && PART(1, 1).timestamp < PART(0, 1).timestamp);
  if
  :: IS_VALIDATION_NEEDED(t) -> transaction[t].outcome = validating
  :: else ->
    REACH(commit_by_promises, IS(t, transfer));
    REACH(commit_after_late_grant, transaction[t].has_raised_snapshot);
    REACH(commit_above_proposals, IS(t, transfer) && increment != 0);
    REACH(slots_commit_in_tie, t == 0 && transaction[1].outcome == committed &&
                               transaction[1].timestamp == transaction[0].timestamp);
    end_transaction(t, committed)
  fi
}

#define HAS_REPLY(t, s) (PART(t, s).has_validated || !(READS(t, s) || GUARDS(t, s)))
#define IS_VALIDATED(t) (transaction[t].outcome == validating && HAS_REPLY(t, 0) && HAS_REPLY(t, 1))

#define can_commit_validated(t) (IS_VALIDATED(t) && PART(t, 0).share_low + PART(t, 1).share_low >= 0)
inline commit_validated(t) {
  REACH(commit_with_negative_share, PART(t, 0).share_high < 0);
  REACH(commit_after_exact_read, IS(t, copy_up));
  REACH(commit_after_lost_lock, IS_LOCKING(t));
  WHEN(MUTATED(raise_after_validation), transaction[t].timestamp++);
  end_transaction(t, committed)
}

#define can_fail_guard(t) (IS_VALIDATED(t) && PART(t, 0).share_high + PART(t, 1).share_high < 0)
inline fail_guard(t) {
  REACH(validation_fails_guard, true);
  end_transaction(t, guard_failed)
}

#define can_abort_preempted(t) (IS_ACTIVE(t) && transaction[t].is_preempted)
inline abort_preempted(t) {
  end_transaction(t, aborted)
}

#define can_abort_on_timeout(t) IS_ACTIVE(t)
inline abort_on_timeout(t) {
  end_transaction(t, aborted)
}
