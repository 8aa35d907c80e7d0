/* Joint consensus, and the voter sets to which the bound on damaged replicas applies.
 * A replica outside a configuration is its learner: it receives entries, and counts toward no quorum. */

#define SET_BIT(voters) ((voters) == VOTERS -> 1 : ((voters) == TARGET1 -> 2 : 4))
#define IS_TOLERATED(damaged, voters) \
  (COUNT((damaged) & (voters)) <= TOLERATED_COUNT(voters) + MUTATED(damaged_majority))
#define IS_WITHIN_BOUND(damaged) \
  ((!HAS(bounded_sets, 0) || IS_TOLERATED(damaged, VOTERS)) && \
   (!HAS(bounded_sets, 1) || IS_TOLERATED(damaged, TARGET1)) && \
   (!HAS(bounded_sets, 2) || IS_TOLERATED(damaged, TARGET2)))

#define COMMITTED_ENTRY(replica) LAST_ENTRY(committed_log[term[replica]])
/* The leader has committed an entry of its term, in its current configuration. */
#define IS_CONFIGURATION_COMMITTED(replica) \
  (old_voters[COMMITTED_ENTRY(replica)] == old_voters[CONFIGURATION(replica)] && \
   new_voters[COMMITTED_ENTRY(replica)] == new_voters[CONFIGURATION(replica)] && \
   committed_log[term[replica]] != 0)

#define can_enter_joint(replica, target) \
  (target != 0 && remaining_changes > 0 && role[replica] == leader && \
   !IS_JOINT(CONFIGURATION(replica)) && new_voters[CONFIGURATION(replica)] != target && \
   IS_CONFIGURATION_COMMITTED(replica) && IS_TOLERATED(damaged_replicas, target))
inline enter_joint(replica, target) {
  remaining_changes--;
  bounded_sets = bounded_sets | SET_BIT(target);
  configuration = CONFIGURATION(replica);
  append_as_leader(replica, new_voters[configuration], target);
  WHEN(MUTATED(no_joint_configuration), old_voters[next_entry] = target)
}

#define can_leave_joint(replica) \
  (CHANGES > 0 && role[replica] == leader && IS_JOINT(CONFIGURATION(replica)) && \
   (IS_CONFIGURATION_COMMITTED(replica) || MUTATED(leave_uncommitted_joint)))
inline leave_joint(replica) {
  printf("leave_joint(%d)\n", replica);
  configuration = CONFIGURATION(replica);
  REACH(joint_finished_by_successor, IS_JOINT(LAST_ENTRY(PREFIX(log[replica], FIRST_ENTRY(term[replica]) - 1))));
  append_as_leader(replica, new_voters[configuration], new_voters[configuration])
}

#define IS_TARGET(entries) (old_voters[LAST_ENTRY(entries)] == TARGET1)
#define IS_TARGET_COMMITTED(term) (term <= TERMS && IS_TARGET(committed_log[term]))
#define IS_INFORMED(replica) \
  (!HAS(VOTERS & TARGET1, replica) || (IS_CAUGHT_UP(replica) && IS_TARGET(DURABLE_LOG(replica))))

/* After this step, any number of the first voters may be damaged, within the bound of TARGET1.
 * An old disk still names the first voters, so one of them must stay intact and know their successors. */
#define can_retire_voter_set() \
  (CHANGES == 1 && TARGET2 == 0 && remaining_restarts > 0 && HAS(bounded_sets, 0) && \
   (IS_TARGET_COMMITTED(1) || IS_TARGET_COMMITTED(2) || IS_TARGET_COMMITTED(3)) && \
   (COUNT(VOTERS & TARGET1) > TOLERATED_COUNT(TARGET1) || MUTATED(retire_with_few_retained)) && \
   (MUTATED(retire_at_commit) || \
    (IS_INFORMED(0) && IS_INFORMED(1) && IS_INFORMED(2) && IS_INFORMED(3) && IS_INFORMED(4))))
inline retire_voter_set() {
  printf("retire_voter_set()\n");
  REMOVE(bounded_sets, 0)
}
