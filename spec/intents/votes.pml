/* Votes at one site. */

hidden int holder;
hidden int proposal;
hidden int slot;
hidden int voter;

/* Escrow: sets is_blocked if t's intent could make a promised share negative, and aborts such
 * holders that t outranks. */
inline check_promises(t, s) {
  is_blocked = false;
  for (holder : 0 .. TRANSACTIONS - 1) {
    WHEN(holder != t && PART(holder, s).state == undecided && PART(holder, s).is_promised &&
         PART(holder, s).validated_timestamp == 0 && !MUTATED(no_escrow) &&
         !(MUTATED(slots_vote_at_once) && HAS(voted_slots, holder)),
      bound_share(holder, s, LAST_POSITION);
      WHEN(low < 0,
        is_blocked = true;
        WHEN(t < holder && IS_ACTIVE(holder), transaction[holder].is_preempted = true)))
  }
}

#define FAILS_GUARD(t, s) \
  (GUARDS(t, s) && high < 0 && (IS(t, withdrawal) || MUTATED(share_fails_whole_guard)))

inline vote(t, s, failure_timestamp) {
  PART(t, s).timestamp = proposal;
  bound_share(t, s, LAST_POSITION);
  is_locked = false;
  WHEN(!MUTATED(vote_ignores_lock) && !(MUTATED(guard_precedes_lock) && FAILS_GUARD(t, s)),
    clear_locks(t, s, PENDING_TIMESTAMP, true));
  if
  :: is_locked -> PART(t, s).timestamp = 0; PART(t, s).is_waiting = true
  :: !is_locked && FAILS_GUARD(t, s) ->
    site_clock[s] = MAX(site_clock[s], failure_timestamp);
    transaction[t].timestamp = failure_timestamp;
    PART(t, s).timestamp = 0;
    end_transaction(t, guard_failed)
  :: else ->
    PART(t, s).is_promised = GUARDS(t, s) && low >= 0;
    PART(t, s).state = undecided;
    check_promises(t, s);
    if
    :: is_blocked ->
      PART(t, s).state = 0; PART(t, s).timestamp = 0; PART(t, s).is_promised = false;
      PART(t, s).is_waiting = true;
      REACH(promise_delays_intent, true)
    :: else -> site_clock[s] = MAX(site_clock[s], proposal)
    fi
  fi
}

#define MAY_VOTE(t, s) \
  (transaction[t].outcome == running && WRITES(t, s) && HAS_EXECUTED(t) && \
   PART(t, s).state == 0 && !PART(t, s).is_waiting)

/* A block of one, or a slot that had to wait. No other slot shares its proposal. */
#define can_serve_prepare(t, s) (MAY_VOTE(t, s) && (!HAS(BLOCK, t) || HAS(served_sites, s)))
inline serve_prepare(t, s) {
  proposal = (MUTATED(waiting_slot_keeps_proposal) && HAS(BLOCK, t) ->
                block_proposal[s] : MAX(site_clock[s], transaction[t].snapshot) + 1);
  WHEN(PART(t, s).lock_timestamp != 0,
    WHEN(PART(t, s).lock_timestamp <= transaction[t].snapshot ||
         MUTATED(proposal_ignores_lock_timestamp),
      proposal = transaction[t].snapshot;
      REACH(proposal_below_clock, proposal < site_clock[s]));
    release_lock(t, s));
  vote(t, s, proposal)
}

#define IS_IN_BLOCK(t, s) (HAS(BLOCK, t) && MAY_VOTE(t, s))
#define MAY_FAIL(t, s) (IS_IN_BLOCK(t, s) && IS(t, withdrawal))

/* The slots vote in turn, by ascending or descending id. A block's transactions read nothing. */
#define can_serve_block(s, is_descending) \
  (!HAS(served_sites, s) && (IS_IN_BLOCK(0, s) || IS_IN_BLOCK(1, s) || IS_IN_BLOCK(2, s)))
inline serve_block(s, is_descending) {
  ADD(served_sites, s);
  proposal = site_clock[s] + 1 + (MAY_FAIL(0, s) || MAY_FAIL(1, s) || MAY_FAIL(2, s));
  WHEN(MUTATED(waiting_slot_keeps_proposal), block_proposal[s] = proposal);
  for (slot : 0 .. TRANSACTIONS - 1) {
    voter = (is_descending -> TRANSACTIONS - 1 - slot : slot);
    WHEN(IS_IN_BLOCK(voter, s),
      vote(voter, s, proposal - !MUTATED(failure_at_proposal));
      ADD(voted_slots, voter))
  }
  voted_slots = 0
}
