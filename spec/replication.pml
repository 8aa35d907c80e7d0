/* One shard's log: elections, replication, restarts on any disk, and membership changes.
 * journal/membership.md explains the abstractions.
 *
 * Bounds: REPLICAS, TERMS, ENTRIES (proposals besides each term's first entry), RESTARTS and CHANGES.
 * VOTERS is the first voter set, and a leader may change to TARGET1 or TARGET2. Bit i is replica i. */

mtype = {
  /* Mutations of elections and replication. */
  second_vote_in_term, vote_ignores_log, append_from_earlier_term, append_keeps_conflict,
  commit_of_earlier_term, leader_counts_unsynced_entry,
  /* Mutations of restarts. */
  floor_from_majority, floor_ignored, restart_keeps_term, vote_in_adopted_term, vote_before_caught_up,
  damaged_majority, unverified_peers_not_counted, unverified_replies_from_any_time,
  caught_up_replies_from_any_time, answer_keeps_epoch,
  /* Mutations of membership. */
  no_joint_configuration, joint_needs_only_old, joint_needs_only_new, leave_uncommitted_joint,
  learner_counts, removed_leader_counts_itself,
  floor_from_own_configuration, floor_only_from_old, floor_only_from_new,
  nonmember_counts_itself, three_voters_keep_epoch, promise_broken, retire_at_commit, retire_with_few_retained,
  /* Cases. */
  commit_without_leader_disk, entry_truncated, caught_up_by_copy, damaged_replica_elected,
  floor_entry_replaced, reply_outlives_restart, epoch_discards_replies, joint_entry_truncated,
  joint_finished_by_successor, learner_elected, removed_leader_commits, configuration_adopted,
  removed_member_on_old_disk, floor_from_truncated_configuration, retired_set_damaged,
  /* Roles. */
  probing, recovering, follower, candidate, leader
};

#include "common.pml"
#include "replication/state.pml"
#include "replication/log.pml"
#include "replication/election.pml"
#include "replication/membership.pml"
#include "replication/restart.pml"
#include "replication/symmetry.pml"

inline check_term(checked_term) {
  for (inner_index : checked_term + 1 .. TERMS) {
    assert(leader_log[inner_index] == 0 || CONTAINS(leader_log[inner_index], committed_log[checked_term]))
  }
  all_committed = all_committed | committed_log[checked_term]
}

/* `replica` would lose an election in a new term, or has every committed entry. */
inline check_next_election(replica) {
  supporters = 0;
  for (inner_index : 0 .. REPLICAS - 1) {
    WHEN(IS_CAUGHT_UP(inner_index) && log[inner_index] <= log[replica], ADD(supporters, inner_index))
  }
  assert(CONTAINS(log[replica], all_committed) || !MAY_CAMPAIGN(replica) ||
         !IS_QUORUM(supporters, CONFIGURATION(replica)))
}

#define can_check_invariants() (true)
inline check_invariants() {
  all_committed = 0;
  all_stored = 0;
  for (outer_index : 1 .. TERMS) {
    check_term(outer_index)
  }
  for (outer_index : 0 .. REPLICAS - 1) {
    /* Log matching: the last entry determines the log. */
    assert(log[outer_index] == LOG_ENDING_AT(LAST_ENTRY(log[outer_index])));
    all_stored = all_stored | DURABLE_LOG(outer_index);
    check_next_election(outer_index)
  }
  assert(CONTAINS(all_stored, all_committed))
}

#define TERM_OPTIONS(name) OPTION(name, 1) OPTION(name, 2) OPTION(name, 3) OPTION(name, 4)
#define PEER_OPTIONS(name) OPTION(name, 0) TERM_OPTIONS(name)
#define ENTRY_OPTIONS(name) \
  PEER_OPTIONS(name) OPTION(name, 5) OPTION(name, 6) OPTION(name, 7) OPTION(name, 8) OPTION(name, 9) \
  OPTION(name, 10) OPTION(name, 11) OPTION(name, 12) OPTION(name, 13) OPTION(name, 14)
#define TARGET_OPTIONS(name) OPTION(name, TARGET1) OPTION(name, TARGET2)
#define SYNC_OPTIONS(name) OPTION(name, false) OPTION(name, true)
#define OPTION(name, value) :: d_step { can_##name(self, value) -> argument = value }
/* A step with any argument in `options` for which it is enabled. Its body is compiled only once. */
#define ANY_STEP(name, options) \
  :: if options(name) fi; \
     d_step { printf(#name); printf("(%d, %d)\n", self, argument); name(self, argument); argument = 0 }

proctype run_replica(byte self) {
  byte argument;
end:
  do
  :: atomic {
       if
       ANY_STEP(campaign, TERM_OPTIONS)
       ANY_STEP(collect_vote, PEER_OPTIONS)
       ANY_STEP(receive_append, TERM_OPTIONS)
       ANY_STEP(collect_ack, PEER_OPTIONS)
#if ENTRIES > 0
       STEP(propose_entry, self)
#endif
#if RESTARTS > 0
       ANY_STEP(restart_on_intact_disk, SYNC_OPTIONS)
       ANY_STEP(restart_on_old_disk, ENTRY_OPTIONS)
       ANY_STEP(collect_probe_reply, PEER_OPTIONS)
       ANY_STEP(copy_entry, PEER_OPTIONS)
#endif
#if CHANGES > 0
       ANY_STEP(enter_joint, TARGET_OPTIONS)
       STEP(leave_joint, self)
#endif
       fi;
#ifndef KEEPS_ORDER
       d_step { sort_replicas(); skip }
#endif
     }
  od
}

init {
  byte replica;
  atomic {
    d_step { initialize_state(); skip }
    for (replica : 0 .. REPLICAS - 1) {
      run run_replica(replica)
    }
  }
  do
  STEP(check_invariants)
  STEP(retire_voter_set)
  od
}
