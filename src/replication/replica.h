// One replica of a replicated log: a Raft variant that performs no I/O (docs/replication.md).
// One thread calls all methods. After a storage failure the replica stops participating and
// get_status() reports the cause.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/actor.h"
#include "replication/log_store.h"
#include "replication/replica_options.h"
#include "replication/state_machine.h"

namespace firmdb::replication {

struct ReplicaStatus {
  /// "recovering", "lagging", "follower", "candidate", "leader", "learner", "nonmember" or
  /// "failed".
  std::string_view role;
  LogIndex checkpoint_index{};
  LogIndex applied_index{};
  LogIndex commit_index{};
  LogIndex last_index{};
  Duration election_timeout{};
  Configuration configuration;
  /// Leaders only: `configuration` is committed, and the replicas that its next phase waits for.
  bool is_configuration_committed = false;
  ReplicaSet awaited_replicas;
  std::vector<std::string> warnings;
  /// Event counts since the replica started.
  std::vector<std::pair<std::string_view, std::uint64_t>> counters;
};

class ReplicaCore;

class Replica : public ReplicatedLog {
 public:
  /// `listed_replicas` are those in the cluster file, with `node`. If all of their logs are empty,
  /// they become the first voters. `random_seed` must differ between starts of the same node. The
  /// three references must outlive the replica. Does not call `state_machine`.
  Replica(NodeId node, ReplicaSet listed_replicas, const ReplicaOptions& options,
          std::uint64_t random_seed, Network& network, LogStore& store,
          StateMachine& state_machine);
  ~Replica() override;

  /// `message` starts with Channel::kReplication. A malformed one is counted and dropped.
  void on_message(ReplicaIndex from, ByteView message, Instant now);
  /// Has the contract of Actor::poll. Call it also when the store completes an operation.
  MonotonicTime poll(Instant now);
  /// Has the contract of Actor::send_heartbeats.
  void send_heartbeats(Instant now);

  /// Starts a handover that is due. After a stall, that must not wait for the queued messages.
  void check_health(Instant now);

  void propose_entry(ByteView entry) override;
  std::uint64_t request_confirmation() override;
  [[nodiscard]] std::uint64_t get_confirmed_round() const override;
  [[nodiscard]] Duration get_write_time() const override;

  /// Starts a handover if this replica leads. nullopt selects the most up-to-date follower. The
  /// request expires if no such follower is ready to lead within a second.
  /// `cause` must be a literal; get_leadership_loss_cause() returns it.
  void transfer_leadership(std::optional<ReplicaIndex> target,
                           std::string_view cause = "transfer_requested");
  /// Campaigns in `term`, if this replica leads a lower one. It may call the StateMachine.
  void raise_term(Term term);
  /// Replaces ReplicaOptions::preferred_leader.
  void set_preferred_leader(std::optional<ReplicaIndex> replica);
  void set_listed_replicas(ReplicaSet replicas);
  /// Starts `change`, or returns why it is refused. Only a leader whose configuration is committed
  /// does either, so the caller repeats the call until get_configuration() shows the change.
  std::optional<std::string> change_members(const MembershipChange& change);
  /// That of this replica's log, committed or not.
  [[nodiscard]] const Configuration& get_configuration() const;
  /// From now on, this replica is no successor, and hands over whenever it leads.
  void begin_shutdown();

  /// True if, since the last call, a majority was recovering from restarts at once. That majority
  /// may have lost committed entries that this replica lacks too.
  bool take_majority_restart();
  /// True if a majority has FileStatus::kUnverified, so that the log may lack committed entries.
  [[nodiscard]] bool has_unverified_majority() const;
  /// True once the replicas have stored `next_branch`, that of StateMachine::get_file_state().
  /// Without `needs_all`, a majority suffices after a timeout.
  [[nodiscard]] bool is_branch_announced(BranchId next_branch, bool needs_all) const;

  /// The median of the voters' wall clocks. It is not monotonic: it may move within the range of
  /// the correct clocks.
  [[nodiscard]] WallTime get_site_time(Instant now) const;
  /// The longest measured round trip between any two voters.
  [[nodiscard]] Duration get_shard_round_trip() const;
  /// See HealthMonitor::get_recurring_stall_time().
  [[nodiscard]] Duration get_recurring_stall_time() const;

  [[nodiscard]] Term get_term() const;
  /// The leader of the current term, if known. It may not be serving yet.
  [[nodiscard]] std::optional<ReplicaIndex> get_leader() const;
  /// Includes the entry that is being applied.
  [[nodiscard]] LogIndex get_applied_index() const;
  /// The term of the entry that is being applied. Call it only from StateMachine::apply_entry().
  [[nodiscard]] Term get_applied_term() const;
  /// True for a follower that has caught up and has applied its leader's first entry.
  [[nodiscard]] bool is_current_follower() const;
  [[nodiscard]] bool has_empty_log() const;
  /// Why this replica last stopped serving as leader, or empty. docs/operations.md lists the
  /// values.
  [[nodiscard]] std::string_view get_leadership_loss_cause() const;
  [[nodiscard]] ReplicaStatus get_status() const;

 private:
  std::unique_ptr<ReplicaCore> core_;
};

}  // namespace firmdb::replication
