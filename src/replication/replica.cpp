#include "replication/replica.h"

#include "replication/replica_core.h"

namespace firmdb::replication {

Replica::Replica(NodeId node, ReplicaSet listed_replicas, const ReplicaOptions& options,
                 std::uint64_t random_seed, Network& network, LogStore& store,
                 StateMachine& state_machine)
    : core_(std::make_unique<ReplicaCore>(node, listed_replicas, options, random_seed, network,
                                          store, state_machine)) {}

Replica::~Replica() = default;

void Replica::on_message(ReplicaIndex from, ByteView message, Instant now) {
  core_->on_message(from, message, now);
}

MonotonicTime Replica::poll(Instant now) { return core_->poll(now); }

void Replica::send_heartbeats(Instant now) { core_->send_heartbeats(now); }

void Replica::check_health(Instant now) { core_->check_health(now); }

void Replica::propose_entry(ByteView entry) { core_->propose_entry(entry); }

std::uint64_t Replica::request_confirmation() {
  ConfirmationRounds& rounds = core_->get_rounds();
  rounds.requested = rounds.started + 1;
  return rounds.requested;
}

std::uint64_t Replica::get_confirmed_round() const { return core_->get_rounds().confirmed; }

void Replica::transfer_leadership(std::optional<ReplicaIndex> target, std::string_view cause) {
  core_->transfer_leadership(target, cause);
}

void Replica::raise_term(Term term) { core_->raise_term(term); }

void Replica::set_preferred_leader(std::optional<ReplicaIndex> replica) {
  core_->set_preferred_leader(replica);
}

void Replica::set_listed_replicas(ReplicaSet replicas) { core_->set_listed_replicas(replicas); }

std::optional<std::string> Replica::change_members(const MembershipChange& change) {
  return core_->change_members(change);
}

const Configuration& Replica::get_configuration() const { return core_->get_configuration(); }

void Replica::begin_shutdown() { core_->begin_shutdown(); }

WallTime Replica::get_site_time(Instant now) const {
  return core_->get_site_clock().get_site_time(now);
}

Duration Replica::get_shard_round_trip() const { return core_->get_shard_round_trip(); }

Duration Replica::get_recurring_stall_time() const { return core_->get_recurring_stall_time(); }

Duration Replica::get_write_time() const { return core_->get_write_time(); }

Term Replica::get_term() const { return core_->get_term(); }

std::optional<ReplicaIndex> Replica::get_leader() const { return core_->get_leader(); }

bool Replica::is_current_follower() const { return core_->is_current_follower(); }

LogIndex Replica::get_applied_index() const { return core_->get_applied_index(); }

bool Replica::take_majority_restart() { return core_->take_majority_restart(); }

bool Replica::has_unverified_majority() const { return core_->has_unverified_majority(); }

bool Replica::is_branch_announced(BranchId next_branch, bool needs_all) const {
  return core_->is_branch_announced(next_branch, needs_all);
}

Term Replica::get_applied_term() const { return core_->get_applied_term(); }

bool Replica::has_empty_log() const { return core_->has_empty_log(); }

std::string_view Replica::get_leadership_loss_cause() const {
  return core_->get_leadership_loss_cause();
}

ReplicaStatus Replica::get_status() const { return core_->get_status(); }

}  // namespace firmdb::replication
