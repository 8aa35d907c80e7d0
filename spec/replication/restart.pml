/* Restarts, probes, the floor, and the copy of a candidate's log. */

#define WITH_SELF(set, replica, voters) \
  (((set) & (voters)) | (MUTATED(nonmember_counts_itself) -> BIT(replica) : BIT(replica) & (voters)))
#define UNVERIFIED_COUNT(replica, voters) \
  COUNT(WITH_SELF((MUTATED(unverified_peers_not_counted) -> 0 : unverified_replies[replica]), replica, voters))
/* The respondents include an intact member of every quorum of `voters`. */
#define HAS_ENOUGH_REPLIES(replica, voters) \
  (COUNT(WITH_SELF(replies[replica], replica, voters)) >= \
   COUNT(voters) - QUORUM_SIZE(voters) + 1 + \
   (MUTATED(floor_from_majority) -> 0 : MIN(UNVERIFIED_COUNT(replica, voters), TOLERATED_COUNT(voters))))

inline check_replies(replica) {
  configuration = LAST_ENTRY(
    (MUTATED(floor_from_own_configuration) -> log[replica] : MAX(reply_log[replica], log[replica])));
  if
  :: (MUTATED(promise_broken) || MUTATED(floor_from_majority) ||
      CONTAINS(replies[replica] | BIT(replica), promised_replies[replica])) &&
     (MUTATED(floor_only_from_new) || HAS_ENOUGH_REPLIES(replica, old_voters[configuration])) &&
     (MUTATED(floor_only_from_old) || HAS_ENOUGH_REPLIES(replica, new_voters[configuration])) ->
    REACH(configuration_adopted, old_voters[configuration] != old_voters[LAST_ENTRY(log[replica])]);
    REACH(removed_member_on_old_disk,
          HAS(damaged_replicas & VOTERS & ~ALL_VOTERS(configuration), replica) && log[replica] == 1);
    REACH(floor_from_truncated_configuration,
          IS_JOINT(configuration) && committed_log[TERMS] != 0 && !HAS(leader_log[TERMS], configuration));
    role[replica] = recovering;
    may_vote[replica] = MUTATED(vote_in_adopted_term);
    replies[replica] = 0;
    changed_epochs[replica] = 0;
    unverified_replies[replica] = 0;
    promised_replies[replica] = 0;
    check_floor(replica)
  :: else -> skip
  fi
}

/* A crash and the next start are one step: a probing replica that sends nothing is as good as stopped. */
inline restart_replica(replica) {
  role[replica] = probing;
  may_vote[replica] = false;
  synced_log[replica] = 0;
  clear_replies(replica);
  remaining_restarts--;
  for (inner_index : 0 .. REPLICAS - 1) {
    WHEN(remaining_restarts == 0, stored_entries[inner_index] = 0);
    WHEN(role[inner_index] == probing && !HAS(replies[inner_index], replica) &&
         (MUTATED(caught_up_replies_from_any_time) -> unverified_replies[inner_index] : replies[inner_index]) != 0,
         ADD(changed_epochs[inner_index], replica))
  }
  check_replies(replica)
}

#define can_restart_on_intact_disk(replica, has_synced) \
  (remaining_restarts > 0 && (has_synced || DURABLE_LOG(replica) != log[replica]))
inline restart_on_intact_disk(replica, has_synced) {
  WHEN(!has_synced, log[replica] = synced_log[replica]);
  restart_replica(replica)
}

/* The disk has the lowest term that its log allows. With `entry` 0 it is empty. */
#define can_restart_on_old_disk(replica, entry) \
  (entry < ENTRY_COUNT && HAS(stored_entries[replica], entry) && remaining_restarts > 0 && \
   IS_WITHIN_BOUND(damaged_replicas | BIT(replica)))
inline restart_on_old_disk(replica, entry) {
  ADD(damaged_replicas, replica);
  REACH(retired_set_damaged, !IS_TOLERATED(damaged_replicas, VOTERS));
  term[replica] = (entry == 0 -> 0 : ENTRY_TERM(entry));
  log[replica] = LOG_ENDING_AT(entry);
  restart_replica(replica)
}

/* One of three voters must hear both others anyway, and its probes promise that. */
#define KNOWN_CONFIGURATION(replica) LAST_ENTRY(MAX(reply_log[replica], log[replica]))
#define PROMISE(replica) \
  (!IS_JOINT(KNOWN_CONFIGURATION(replica)) && COUNT(new_voters[KNOWN_CONFIGURATION(replica)]) == 3 && \
   HAS(new_voters[KNOWN_CONFIGURATION(replica)], replica) -> new_voters[KNOWN_CONFIGURATION(replica)] : 0)
/* `peer` changes its epoch before its next message to any `receiver` outside the promise. */
#define KEEPS_EPOCH(peer, replica, receiver) \
  (MUTATED(answer_keeps_epoch) || HAS(PROMISE(replica), receiver) || \
   (MUTATED(three_voters_keep_epoch) && \
    !IS_JOINT(CONFIGURATION(peer)) && COUNT(new_voters[CONFIGURATION(peer)]) <= 3))

/* `peer` changes its epoch, and discards what the earlier process of `replica` has sent to it. */
inline observe_restart(peer, replica) {
  for (inner_index : 0 .. REPLICAS - 1) {
    if
    :: !IS_CAUGHT_UP(inner_index) || !HAS(replies[inner_index], replica) -> skip
    :: else ->
      WHEN(inner_index != peer && !HAS(replies[inner_index], peer) && !KEEPS_EPOCH(peer, replica, inner_index),
           ADD(changed_epochs[inner_index], peer));
      WHEN(inner_index == peer, REMOVE(replies[inner_index], replica));
      WHEN(replies[inner_index] == 0, clear_replies(inner_index))
    fi
  }
}

/* An unverified respondent counts only with replies that were requested after its process started. */
#define can_collect_probe_reply(replica, peer) \
  (peer < REPLICAS && peer != replica && role[replica] == probing && !HAS(replies[replica], peer) && \
   (IS_CAUGHT_UP(peer) || !HAS(changed_epochs[replica], peer) || MUTATED(unverified_replies_from_any_time)))
inline collect_probe_reply(replica, peer) {
  observe_restart(peer, replica);
  ADD(replies[replica], peer);
  promised_replies[replica] = promised_replies[replica] | PROMISE(replica);
  REMOVE(changed_epochs[replica], peer);
  WHEN(!IS_CAUGHT_UP(peer), ADD(unverified_replies[replica], peer));
  reply_log[replica] = MAX(reply_log[replica], log[peer]);
  WHEN(!MUTATED(restart_keeps_term), term[replica] = MAX(term[replica], term[peer]));
  check_replies(replica)
}

#define can_copy_entry(replica, source) \
  (source < REPLICAS && role[replica] == recovering && IS_CAUGHT_UP(source) && role[source] != leader && \
   term[source] >= term[replica] && log[source] >= reply_log[replica])
inline copy_entry(replica, source) {
  enter_term(replica, term[source]);
  source_log = log[source];
  accept_entry(replica);
  REACH(caught_up_by_copy, IS_CAUGHT_UP(replica))
}
