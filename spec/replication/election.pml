/* Elections. A timeout may fire at any time, so pre-votes are left out. */

/* A removed voter may have the only log that can win, until the entry that removes it is committed. */
#define MAY_CAMPAIGN(replica) \
  (IS_CAUGHT_UP(replica) && (CHANGES > 1 || HAS(VOTERS | ALL_VOTERS(CONFIGURATION(replica)), replica)))

inline count_votes(replica) {
  if
  :: IS_QUORUM(replies[replica] | BIT(replica), CONFIGURATION(replica)) ->
    assert(leader_log[term[replica]] == 0);
    REACH(damaged_replica_elected, HAS(repaired_replicas, replica));
    REACH(learner_elected, !HAS(VOTERS, replica));
    role[replica] = leader;
    synced_log[replica] = log[replica];
    clear_replies(replica);
    append_data_entry(replica)
  :: else -> skip
  fi
}

#define can_campaign(replica, new_term) \
  (new_term <= TERMS && new_term > term[replica] && MAY_CAMPAIGN(replica))
inline campaign(replica, new_term) {
  enter_term(replica, new_term);
  role[replica] = candidate;
  may_vote[replica] = false;
  count_votes(replica)
}

/* A voter does not consult its own configuration, in which it may still be a learner. */
#define can_collect_vote(replica, voter) \
  (voter < REPLICAS && voter != replica && role[replica] == candidate && \
   (HAS(ALL_VOTERS(CONFIGURATION(replica)), voter) || MUTATED(learner_counts)) && \
   (IS_CAUGHT_UP(voter) || (MUTATED(vote_before_caught_up) && role[voter] == recovering)) && \
   (term[voter] < term[replica] || \
    (term[voter] == term[replica] && (may_vote[voter] || MUTATED(second_vote_in_term)))) && \
   (log[replica] >= log[voter] || MUTATED(vote_ignores_log)))
inline collect_vote(replica, voter) {
  enter_term(voter, term[replica]);
  may_vote[voter] = false;
  add_reply(replica, voter);
  count_votes(replica)
}
