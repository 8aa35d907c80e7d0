/* Proposals, appends, acknowledgements and commits. */

inline record_stored_entries(replica) {
  WHEN(remaining_restarts > 0, stored_entries[replica] = stored_entries[replica] | log[replica])
}

/* A configuration takes effect when it is appended. */
inline append_as_leader(replica, old_set, new_set) {
  next_entry = MAX(LAST_ENTRY(log[replica]) + 1, FIRST_ENTRY(term[replica]));
  old_voters[next_entry] = old_set;
  new_voters[next_entry] = new_set;
  ADD(log[replica], next_entry);
  record_stored_entries(replica);
  leader_log[term[replica]] = log[replica]
}

inline append_data_entry(replica) {
  configuration = CONFIGURATION(replica);
  append_as_leader(replica, old_voters[configuration], new_voters[configuration])
}

#define can_propose_entry(replica) (remaining_entries > 0 && role[replica] == leader)
inline propose_entry(replica) {
  printf("propose_entry(%d)\n", replica);
  remaining_entries--;
  append_data_entry(replica)
}

inline check_floor(replica) {
  if
  :: role[replica] == recovering && (log[replica] >= reply_log[replica] || MUTATED(floor_ignored)) ->
    REACH(floor_entry_replaced, !CONTAINS(log[replica], reply_log[replica]));
    WHEN(CASE == damaged_replica_elected && HAS(damaged_replicas, replica), ADD(repaired_replicas, replica));
    role[replica] = follower;
    reply_log[replica] = 0;
    REMOVE(damaged_replicas, replica)
  :: else -> skip
  fi
}

/* Stores the first entry of `source_log` that `replica` lacks, and truncates what conflicts with it. */
inline accept_entry(replica) {
  next_entry = source_log & ~log[replica];
  next_entry = LAST_ENTRY(next_entry & -next_entry);
  previous_entry = LAST_ENTRY(PREFIX(source_log, next_entry - 1));
  configuration = LAST_ENTRY(log[replica]);
  REACH(entry_truncated, configuration != previous_entry);
  REACH(joint_entry_truncated, IS_JOINT(configuration) && !IS_JOINT(next_entry) && !IS_JOINT(previous_entry));
  WHEN(!MUTATED(append_keeps_conflict), log[replica] = PREFIX(log[replica], previous_entry));
  ADD(log[replica], next_entry);
  record_stored_entries(replica);
  check_floor(replica)
}

/* The leader of `leader_term` may have stopped since it sent the entry. */
#define can_receive_append(replica, leader_term) \
  (leader_term <= TERMS && role[replica] != probing && !CONTAINS(log[replica], leader_log[leader_term]) && \
   (leader_term >= term[replica] || (MUTATED(append_from_earlier_term) && role[replica] == follower)))
inline receive_append(replica, leader_term) {
  enter_term(replica, leader_term);
  WHEN(role[replica] == candidate, role[replica] = follower; clear_replies(replica));
  source_log = leader_log[leader_term];
  accept_entry(replica)
}

#define MATCHED_LOG(replica, peer) (log[replica] & log[peer])
#define IS_COMMITTABLE(replica, entries) \
  ((entries) > committed_log[term[replica]] && \
   ((entries) >= BIT(FIRST_ENTRY(term[replica])) || MUTATED(commit_of_earlier_term)))
#define IS_ACKNOWLEDGED(replica, set) \
  (IS_QUORUM(set, CONFIGURATION(replica)) || \
   (MUTATED(removed_leader_counts_itself) && HAS(set, replica) && \
    !HAS(ALL_VOTERS(CONFIGURATION(replica)), replica) && \
    COUNT((set) & new_voters[CONFIGURATION(replica)]) + 1 >= QUORUM_SIZE(new_voters[CONFIGURATION(replica)])))

/* The first acknowledgement selects the entry to commit. The leader's own sync comes last, if at all. */
#define can_collect_ack(replica, peer) \
  (peer < REPLICAS && role[replica] == leader && IS_CAUGHT_UP(peer) && term[peer] <= term[replica] && \
   (HAS(ALL_VOTERS(CONFIGURATION(replica)), peer) || remaining_changes > 0 || peer == replica || \
    MUTATED(learner_counts)) && \
   (peer != replica || IS_ACKNOWLEDGED(replica, replies[replica] | BIT(replica))) && \
   CONTAINS(log[peer], reply_log[replica]) && IS_COMMITTABLE(replica, MATCHED_LOG(replica, peer)))
inline collect_ack(replica, peer) {
  enter_term(peer, term[replica]);
  add_reply(replica, peer);
  WHEN(reply_log[replica] == 0, reply_log[replica] = MATCHED_LOG(replica, peer));
  WHEN(peer == replica && !MUTATED(leader_counts_unsynced_entry),
       synced_log[replica] = synced_log[replica] | reply_log[replica]);
  if
  :: IS_ACKNOWLEDGED(replica, replies[replica]) ->
    REACH(commit_without_leader_disk, !CONTAINS(synced_log[replica], reply_log[replica]));
    REACH(reply_outlives_restart, (replies[replica] & damaged_replicas) != 0);
    REACH(removed_leader_commits, !HAS(ALL_VOTERS(CONFIGURATION(replica)), replica));
    committed_log[term[replica]] = reply_log[replica];
    clear_replies(replica)
  :: else -> skip
  fi
}
