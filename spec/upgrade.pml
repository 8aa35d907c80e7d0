/* Finalization of an upgrade at one shard, while an operator installs either binary on its nodes.
 *
 * Replication is abstract: the log is a prefix of "acceptance, activation, a record of the new
 * version". The operator restarts one replica at a time. A request for acceptance may arrive at any
 * time, since whatever the command has seen of the nodes can be outdated. The other shards are one
 * process, which activates the version once the command has seen this shard's acceptance. */

mtype = {
  /* Mutations. */
  leader_trusts_command, majority_supports, activate_after_own_acceptance,
  command_counts_uncommitted, old_binary_skips_acceptance, checkpoint_omits_version,
  identity_written_at_start, emit_after_acceptance,
  /* Cases. */
  revert_during_finalization, revert_before_identity, finalization_ends
};

#include "common.pml"

#define ALL_NODES (BIT(REPLICAS) - 1)
#define NO_NODE REPLICAS
#define ACCEPTED 1
#define ACTIVE 2
#define NEW_RECORD 3

byte appended;
byte committed;
byte applied[3];
/* The leader that serves, which has applied the entries of earlier terms. */
byte leader = NO_NODE;
/* The node that the operator has stopped, until it follows again. */
byte restarting = NO_NODE;
bool is_stopped;
/* Sets of nodes. `new_sessions` is what the last handshake with each has shown. */
byte new_binaries;
byte new_sessions;
byte new_identities;
bool is_acceptance_seen;
bool have_others_accepted;

#define IS_RUNNING(node) ((node) < REPLICAS && !(is_stopped && restarting == (node)))

inline stop_process(node) {
  is_stopped = true;
  REMOVE(new_binaries, node);
  applied[node] = 0;
  WHEN(leader == node, leader = NO_NODE)
}

#define can_stop_node(node) (IS_RUNNING(node) && (restarting == NO_NODE || restarting == node))
inline stop_node(node) {
  restarting = node;
  stop_process(node)
}

#define can_erase_disk() (is_stopped && REPLICAS > 1)
inline erase_disk() {
  REMOVE(new_identities, restarting)
}

#define can_start_new_binary() (is_stopped)
inline start_new_binary() {
  is_stopped = false;
  ADD(new_binaries, restarting);
  WHEN(MUTATED(identity_written_at_start), ADD(new_identities, restarting))
}

#define can_start_old_binary() (is_stopped)
inline start_old_binary() {
  is_stopped = HAS(new_identities, restarting);
  /* The old binary can return until the shard has accepted the version. */
  assert(!is_stopped || committed >= ACCEPTED)
}

#define can_open_session(node) (IS_RUNNING(node))
inline open_session(node) {
  new_sessions = (new_sessions & ~BIT(node)) | (new_binaries & BIT(node))
}

/* A restarted replica catches up with the leader's whole log. */
#define can_rejoin() \
  (IS_RUNNING(restarting) && leader != NO_NODE && applied[restarting] == appended && \
   HAS(new_sessions, restarting) == HAS(new_binaries, restarting))
inline rejoin() {
  restarting = NO_NODE
}

#define can_elect(node, keeps_tail) (IS_RUNNING(node) && leader != node)
inline elect(node, keeps_tail) {
  WHEN(keeps_tail, committed = appended);
  appended = committed;
  leader = (applied[node] == committed -> node : NO_NODE)
}

#define can_commit() (committed < appended)
inline commit() {
  committed++
}

inline refuse_old_binary(node) {
  REACH(revert_before_identity, committed == NEW_RECORD);
  /* Finalization stops at most the replica that the operator is restarting. */
  assert(restarting == node);
  stop_process(node)
}

#define can_apply_entry(node) (IS_RUNNING(node) && applied[node] < committed)
inline apply_entry(node) {
  applied[node]++;
  assert(HAS(new_binaries, node) || applied[node] < NEW_RECORD);
  WHEN(!HAS(new_binaries, node) && !MUTATED(old_binary_skips_acceptance), refuse_old_binary(node))
}

#define can_load_checkpoint(node) (can_apply_entry(node) && leader != node)
inline load_checkpoint(node) {
  applied[node] = committed;
  WHEN(!HAS(new_binaries, node) && !MUTATED(checkpoint_omits_version), refuse_old_binary(node));
  assert(HAS(new_binaries, node) || applied[node] < NEW_RECORD)
}

/* It is not ordered with the log. */
#define can_write_identity(node) (applied[node] >= ACCEPTED)
inline write_identity(node) {
  ADD(new_identities, node)
}

#define can_query_leader() \
  (leader != NO_NODE && (MUTATED(command_counts_uncommitted) -> appended : applied[leader]) > 0)
inline query_leader() {
  is_acceptance_seen = true
}

#define can_accept_elsewhere() (!have_others_accepted)
inline accept_elsewhere() {
  have_others_accepted = true
}

#define can_accept() \
  (leader != NO_NODE && appended == 0 && HAS(new_binaries, leader) && \
   ((new_sessions | BIT(leader)) == ALL_NODES || MUTATED(leader_trusts_command) || \
    (MUTATED(majority_supports) && (new_sessions & ~BIT(leader)) != 0)))
inline accept() {
  REACH(revert_during_finalization, new_binaries != ALL_NODES && !is_stopped);
  appended = ACCEPTED
}

#define can_activate() \
  (is_acceptance_seen && (have_others_accepted || MUTATED(activate_after_own_acceptance)) && \
   leader != NO_NODE && applied[leader] == ACCEPTED && appended == ACCEPTED)
inline activate() {
  appended = ACTIVE
}

#define can_emit() \
  (leader != NO_NODE && HAS(new_binaries, leader) && \
   applied[leader] >= (MUTATED(emit_after_acceptance) -> ACCEPTED : ACTIVE))
inline emit() {
  assert(have_others_accepted);
  REACH(finalization_ends, committed == NEW_RECORD);
  appended = NEW_RECORD
}

/* A leader that serves can read the other shards' messages. */
#define can_receive_new_message() (is_acceptance_seen && have_others_accepted)
inline receive_new_message() {
  assert(committed >= ACCEPTED && (leader == NO_NODE || HAS(new_binaries, leader)))
}

#define NODE_STEPS(node) \
  STEP(stop_node, node) STEP(open_session, node) STEP(elect, node, false) STEP(elect, node, true) \
  STEP(apply_entry, node) STEP(load_checkpoint, node) STEP(write_identity, node)

active proctype shard() {
end:
  do
  STEP(erase_disk) STEP(start_new_binary) STEP(start_old_binary) STEP(rejoin) STEP(commit)
  STEP(query_leader) STEP(accept_elsewhere) STEP(accept) STEP(activate) STEP(emit)
  STEP(receive_new_message)
  NODE_STEPS(0) NODE_STEPS(1) NODE_STEPS(2)
  od
}
