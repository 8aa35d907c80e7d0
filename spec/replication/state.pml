/* The state of the replicas, and the encodings of logs and configurations. */

#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef VOTERS
#define VOTERS (BIT(REPLICAS) - 1)
#endif
#ifndef TARGET1
#define TARGET1 0
#endif
#ifndef TARGET2
#define TARGET2 0
#endif

/* Entries are numbered by term and then by index, and a log is the bit set of its entries. So logs
 * compare as their last positions do. Entry 0 is in every log, also on an empty disk. */
#define ENTRIES_PER_TERM (1 + ENTRIES + 2 * CHANGES)
#define ENTRY_COUNT (TERMS * ENTRIES_PER_TERM)
#if ENTRY_COUNT > 15 || TERMS > 4 || REPLICAS < 3 || REPLICAS > 5
#error "expected ENTRY_COUNT <= 15, TERMS <= 4 and 3 <= REPLICAS <= 5"
#endif
#define FIRST_ENTRY(term) (((term) - 1) * ENTRIES_PER_TERM)
#define ENTRY_TERM(entry) ((entry) / ENTRIES_PER_TERM + 1)
#define LAST_ENTRY(entries) highest_bit[entries]
#define PREFIX(entries, entry) ((entries) & (BIT((entry) + 1) - 1))
#define LOG_ENDING_AT(entry) PREFIX(leader_log[ENTRY_TERM(entry)], entry)
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))
#define COUNT(set) bit_count[set]

/* A configuration is named by an entry at which it is in effect. It is joint if its sets differ. */
#define CONFIGURATION(replica) LAST_ENTRY(log[replica])
#define IS_JOINT(entry) (old_voters[entry] != new_voters[entry])
#define ALL_VOTERS(entry) (old_voters[entry] | new_voters[entry])
#define QUORUM_SIZE(voters) (COUNT(voters) / 2 + 1)
#define TOLERATED_COUNT(voters) (QUORUM_SIZE(voters) - 1)
#define IS_MAJORITY(set, voters) \
  (COUNT((MUTATED(learner_counts) -> (set) : (set) & (voters))) >= QUORUM_SIZE(voters))
#define IS_QUORUM(set, entry) \
  ((MUTATED(joint_needs_only_new) || IS_MAJORITY(set, old_voters[entry])) && \
   (MUTATED(joint_needs_only_old) || IS_MAJORITY(set, new_voters[entry])))

#define IS_CAUGHT_UP(replica) (role[replica] != probing && role[replica] != recovering)
#define DURABLE_LOG(replica) (role[replica] == leader -> synced_log[replica] : log[replica])

mtype role[REPLICAS] = follower;
byte term[REPLICAS] = 1;
bool may_vote[REPLICAS];
short log[REPLICAS] = 1;
/* Only a leader's log has entries that are not durable. */
short synced_log[REPLICAS];

/* The senders of a candidate's votes, a leader's acknowledgements or a probing replica's replies. */
byte replies[REPLICAS];
/* The peers whose next reply has an epoch that does not combine with `replies`. */
byte changed_epochs[REPLICAS];
/* The log that a leader's replies acknowledge, or the greatest log in a restart's replies. */
short reply_log[REPLICAS];
/* The respondents that were not caught up. */
byte unverified_replies[REPLICAS];
/* The replicas that a restart has promised its respondents to hear. */
byte promised_replies[REPLICAS];

/* By term: the leader's log, of which any part may still be in transit, and its committed prefix. */
short leader_log[TERMS + 1];
short committed_log[TERMS + 1];
byte old_voters[ENTRY_COUNT];
byte new_voters[ENTRY_COUNT];

/* The fault model. An old disk ends at an entry in `stored_entries`. */
short stored_entries[REPLICAS] = 1;
byte damaged_replicas;
/* Bits 0 to 2: the bound on damaged replicas applies to VOTERS, TARGET1 and TARGET2. */
byte bounded_sets = 1;
byte remaining_entries = ENTRIES;
byte remaining_restarts = RESTARTS;
byte remaining_changes = CHANGES;
/* Written only in the case damaged_replica_elected. */
byte repaired_replicas;

hidden byte highest_bit[32768];
hidden byte bit_count[32];
hidden int inner_index, outer_index, next_entry, previous_entry, configuration, supporters;
hidden int source_log, all_committed, all_stored;

/* Replica 0 leads term 1, and has committed entry 0 everywhere. */
inline initialize_state() {
  for (inner_index : 2 .. BIT(ENTRY_COUNT) - 1) {
    highest_bit[inner_index] = highest_bit[inner_index / 2] + 1
  }
  for (inner_index : 1 .. BIT(REPLICAS) - 1) {
    bit_count[inner_index] = bit_count[inner_index / 2] + inner_index % 2
  }
  role[0] = leader;
  synced_log[0] = 1;
  leader_log[1] = 1;
  committed_log[1] = 1;
  old_voters[0] = VOTERS;
  new_voters[0] = VOTERS
}

inline clear_replies(replica) {
  replies[replica] = 0;
  changed_epochs[replica] = 0;
  reply_log[replica] = 0;
  promised_replies[replica] = 0;
  unverified_replies[replica] = 0
}

inline enter_term(replica, new_term) {
  if
  :: new_term > term[replica] ->
    term[replica] = new_term;
    may_vote[replica] = true;
    synced_log[replica] = 0;
    WHEN(IS_CAUGHT_UP(replica), role[replica] = follower; clear_replies(replica))
  :: else -> skip
  fi
}

/* A reply in a new epoch counts only with replies that were requested after it was seen. */
inline add_reply(replica, peer) {
  REACH(epoch_discards_replies, HAS(changed_epochs[replica], peer));
  WHEN(HAS(changed_epochs[replica], peer), clear_replies(replica));
  ADD(replies[replica], peer)
}
