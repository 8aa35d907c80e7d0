/* The witnesses and the ballots. Above 0, home owns the odd ones and W1 the even ones. */

#define OWNER_OF(ballot) ((ballot) % 2 == 1 -> HOME : W1)
#define NEXT_BALLOT(owner, floor) \
  ((floor) + (OWNER_OF((floor) + 1) == owner -> 1 : 2))

/* A witness that has dropped its state for a closed block must not take part in a ballot. */
#define MAY_VOTE(a, w) (!IS_CLOSED_AT(a, w) || MUTATED(closed_witness_joins_ballots))

hidden byte new_ballot;
hidden byte highest;

inline send_report(a, w) {
  if
  :: attempt[a].decider[w].is_chosen ->
    ADD(attempt[a].sent.witness_decisions, VALUE_OF(attempt[a].decider[w].accepted));
    /* A deposed leader of a participant may hold the intents, and releases a commit on arrival. */
    WHEN(VALUE_OF(attempt[a].decider[w].accepted) == COMMIT, check_outcome(a, COMMIT))
  :: else ->
    WHEN(attempt[a].decider[w].accepted != 0,
      ADD(attempt[a].sent.reports[w], attempt[a].decider[w].accepted);
      WHEN(VALUE_OF(attempt[a].decider[w].accepted) == ABORT &&
           (w == W2 || MUTATED(first_witness_announces_abort)),
        ADD(attempt[a].sent.witness_decisions, ABORT)))
  fi
}

/* Ballot 0 proposes commit. Ballot 1 proposes abort to W2, and ballot 3 to W1, which forwards it.
 * A missed deadline is the same as a lost message. */
#define can_receive_proposal(a, w, ballot) \
  (MAY_VOTE(a, w) && \
   (ballot == 3 && w == W2 && !MUTATED(override_at_second_witness) -> \
      HAS(attempt[a].sent.reports[W1], ACCEPTANCE(3, ABORT)) : \
      HAS(attempt[a].sent.proposals, ballot) && (ballot != 1 || w == W2)))
inline receive_proposal(a, w, ballot) {
  WHEN(!attempt[a].decider[w].is_chosen &&
       (ballot >= attempt[a].decider[w].promised || MUTATED(witness_ignores_promise)),
    attempt[a].decider[w].promised = MAX(attempt[a].decider[w].promised, ballot);
    attempt[a].decider[w].accepted = ACCEPTANCE(ballot, (ballot == 0 -> COMMIT : ABORT)));
  send_report(a, w)
}

#define MAY_LEAD(a, owner) \
  (owner == HOME -> IS_REVOKING(a) && !MUTATED(no_home_ballot) \
                  : attempt[a].sent.recover && !attempt[a].decider[W1].is_chosen && \
                    !IS_CLOSED_AT(a, W1))
#define BALLOT_ABOVE(a, owner, floor) \
  NEXT_BALLOT(owner, MAX(attempt[a].decider[owner].promised, MAX(floor, (owner == HOME -> 3 : 1))))

#define can_start_ballot(a, owner, partner, floor, limit) \
  (MAY_LEAD(a, owner) && BALLOT_ABOVE(a, owner, floor) <= limit)
inline start_ballot(a, owner, partner, floor, limit) {
  new_ballot = BALLOT_ABOVE(a, owner, floor);
  attempt[a].decider[owner].promised = new_ballot;
  attempt[a].sent.join_acceptance[new_ballot] = attempt[a].decider[owner].accepted;
  attempt[a].sent.join_partners[new_ballot] =
    (owner == HOME && MUTATED(two_partners) -> BIT(W1) | BIT(W2) : BIT(partner))
}

#define can_send_unlogged_ballot(a) \
  (MAX_BALLOT >= 2 && MAY_LEAD(a, W1) && attempt[a].decider[W1].promised == 0 && \
   (attempt[a].decider[W1].accepted != 0 || MUTATED(unlogged_ballot_without_acceptance)))
inline send_unlogged_ballot(a) {
  attempt[a].sent.join_acceptance[2] = attempt[a].decider[W1].accepted;
  attempt[a].sent.join_partners[2] = BIT(W2)
}

#define can_join_ballot(a, w, ballot) \
  (MAY_VOTE(a, w) && HAS(attempt[a].sent.join_partners[ballot], w))
inline join_ballot(a, w, ballot) {
  WHEN(!attempt[a].decider[w].is_chosen && ballot > attempt[a].decider[w].promised,
    highest = MAX(attempt[a].decider[w].accepted, attempt[a].sent.join_acceptance[ballot]);
    WHEN(highest == ACCEPTANCE(0, COMMIT) &&
         (OWNER_OF(ballot) == HOME || MUTATED(witnesses_ignore_ballot_0)),
      highest = 0);
    attempt[a].decider[w].promised = ballot;
    attempt[a].decider[w].accepted =
      ACCEPTANCE(ballot, (highest == 0 -> ABORT : VALUE_OF(highest))));
  send_report(a, w)
}

#define COMPLETES_BALLOT(a, owner, ballot, value) \
  (ballot > 0 && OWNER_OF(ballot) == owner && \
   HAS((owner == HOME -> attempt[a].sent.reports[W1] : 0) | attempt[a].sent.reports[W2], \
       ACCEPTANCE(ballot, value)))

#define can_learn_at_home(a, value) \
  (IS_READY && IS_UNDECIDED(a) && \
   (HAS(attempt[a].sent.witness_decisions, value) || \
    COMPLETES_BALLOT(a, HOME, attempt[a].decider[HOME].promised, value) || \
    (COMPLETES_BALLOT(a, HOME, 3, value) && \
     (attempt[a].decider[HOME].promised <= 1 || MUTATED(override_after_own_ballot)))))
inline learn_at_home(a, value) {
  choose_at_home(a, value)
}

#define can_learn_at_witness(a, value) \
  (!attempt[a].decider[W1].is_chosen && \
   (COMPLETES_BALLOT(a, W1, attempt[a].decider[W1].promised, value) || \
    (MUTATED(learn_despite_promise) && COMPLETES_BALLOT(a, W1, 2, value))))
inline learn_at_witness(a, value) {
  attempt[a].decider[W1].promised = 0;
  attempt[a].decider[W1].accepted = ACCEPTANCE(0, value);
  attempt[a].decider[W1].is_chosen = true;
  send_report(a, W1);
  REACH(accepted_fenced_and_silent,
        IS_UNDECIDED(a) && attempt[a].decider[HOME].promised == 0 &&
        attempt[a].sent.reports[W1] == 0 && HAS(attempt[a].sent.reports[W2], ACCEPTANCE(0, COMMIT)))
}

/* W1 forwards the commit that home reports, without a record or a ballot. */
#define can_forward_commit(a) \
  (attempt[a].sent.recover && \
   (MUTATED(witness_forwards_proposal) -> HAS(attempt[a].sent.proposals, 0) \
                                        : HAS(attempt[a].sent.home_decisions, COMMIT)))
inline forward_commit(a) {
  ADD(attempt[a].sent.witness_decisions, COMMIT)
}
