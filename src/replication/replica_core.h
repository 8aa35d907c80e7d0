// The implementation of Replica: routes messages to the parts and changes roles.
#pragma once

#include "replication/election.h"
#include "replication/file_status_tracker.h"
#include "replication/follower.h"
#include "replication/home_link_monitor.h"
#include "replication/leader.h"
#include "replication/log_copy.h"
#include "replication/recovery.h"
#include "replication/replaced_processes.h"
#include "replication/replica.h"
#include "replication/site_clock.h"

namespace firmdb::replication {

class ReplicaCore {
 public:
  ReplicaCore(NodeId node, ReplicaSet listed_replicas, const ReplicaOptions& options,
              std::uint64_t random_seed, Network& network, LogStore& store,
              StateMachine& state_machine);

  void on_message(ReplicaIndex from, ByteView encoded, Instant now);
  MonotonicTime poll(Instant now);
  void send_heartbeats(Instant now);
  void check_health(Instant now);
  void propose_entry(ByteView entry);
  void transfer_leadership(std::optional<ReplicaIndex> target, std::string_view cause);
  void raise_term(Term term);
  void set_preferred_leader(std::optional<ReplicaIndex> replica) {
    home_link_.set_home_replica(replica);
  }
  void set_listed_replicas(ReplicaSet replicas) { context_.listed_replicas = replicas; }
  std::optional<std::string> change_members(const MembershipChange& change);
  [[nodiscard]] const Configuration& get_configuration() const {
    return context_.get_configuration();
  }
  bool take_majority_restart() { return recovery_.take_majority_restart(); }
  void begin_shutdown() { is_stopping_ = true; }

  [[nodiscard]] ConfirmationRounds& get_rounds() { return rounds_; }
  [[nodiscard]] Duration get_shard_round_trip() const { return context_.get_shard_round_trip(); }

  [[nodiscard]] const SiteClock& get_site_clock() const { return site_clock_; }
  [[nodiscard]] Term get_term() const { return context_.log.get_term(); }
  [[nodiscard]] std::optional<ReplicaIndex> get_leader() const;
  [[nodiscard]] Duration get_write_time() const { return context_.health.get_write_time(); }
  [[nodiscard]] Duration get_recurring_stall_time() const {
    return context_.health.get_recurring_stall_time();
  }
  [[nodiscard]] LogIndex get_applied_index() const { return applier_.get_applied_index(); }
  [[nodiscard]] Term get_applied_term() const {
    return context_.log.get_position(get_applied_index()).term;
  }
  [[nodiscard]] bool has_unverified_majority() const {
    return file_statuses_.has_unverified_majority();
  }
  [[nodiscard]] bool is_branch_announced(BranchId next_branch, bool needs_all) const {
    return file_statuses_.is_branch_announced(next_branch, needs_all);
  }
  [[nodiscard]] bool is_current_follower() const;
  [[nodiscard]] bool has_empty_log() const { return context_.log.get_last_index() == LogIndex{}; }
  [[nodiscard]] std::string_view get_leadership_loss_cause() const {
    return leadership_loss_cause_;
  }
  [[nodiscard]] ReplicaStatus get_status() const;

 private:
  /// No leader of the current term is known.
  struct Leaderless {};
  struct Failed {
    std::string cause;
  };
  struct TransferRequest {
    std::optional<ReplicaIndex> target;
    RunningTime expiry;
    std::string_view cause;
  };
  /// A voter has reported a log, ending at `position`, in which this replica is no member.
  struct Exclusion {
    LogPosition position;
    RunningTime expiry;
  };

  /// Makes a peer with the disk of another site incarnation look like one with an empty disk that
  /// never catches up. Returns false if `message` must have no effect.
  bool mask_foreign_disk(ReplicaIndex from, Message& message);
  [[nodiscard]] bool has_foreign_disk() const {
    // A majority of an earlier branch must not outvote the only replica that has the later commits.
    return get_configuration().is_any_majority(foreign_peers_) ||
           (!recovery_.is_caught_up() && std::is_lt(file_statuses_.compare_generation()));
  }
  void handle_message(ReplicaIndex from, const Probe& probe);
  void handle_message(ReplicaIndex from, const ProbeReply& reply);
  void handle_message(ReplicaIndex from, const VoteRequest& request);
  void handle_message(ReplicaIndex from, const VoteGrant& grant);
  void handle_message(ReplicaIndex from, const TermNotice& notice);
  void handle_message(ReplicaIndex from, const Append& append);
  void handle_message(ReplicaIndex from, const CheckpointChunk& chunk);
  void handle_message(ReplicaIndex from, const Ack& ack);
  void handle_message(ReplicaIndex from, const CopyRequest& request);
  void handle_copy_message(ReplicaIndex from, const Message& message);
  [[nodiscard]] bool should_ignore_epoch(ReplicaIndex from, const Message& message) const;
  void track_replacements(ReplicaIndex from, const ProbeReply& reply);
  void handle_epoch_change(ReplicaIndex peer);
  /// Starts to copy the log of `candidate`, which ends at `target`, if it is the best source known.
  void consider_copy(ReplicaIndex candidate, LogPosition target);

  void run_steps();
  void flush_writes();
  void poll_copies();
  void poll_election();
  void poll_leader(Leader& leader);
  void consider_handover(Leader& leader);
  /// True if a successor would serve before this leader has applied its backlog.
  [[nodiscard]] bool is_handover_faster(const Leader& leader) const;
  /// Returns `target` if it is healthy, and then advances `next_cut_link_handover_`.
  std::optional<ReplicaIndex> select_cut_link_successor(const Leader& leader, ReplicaIndex target);
  void enter_term(Term term);
  void start_election();
  void leave_role();
  void stop_serving(std::string_view cause);
  void enter_failed_state(std::string cause);
  [[nodiscard]] std::optional<std::string_view> find_impairment() const;
  [[nodiscard]] bool is_impaired() const { return find_impairment().has_value(); }
  /// No leader sends the log to this replica, so its own configuration may never show that.
  [[nodiscard]] bool is_excluded() const;
  [[nodiscard]] bool may_campaign() const;
  [[nodiscard]] Readiness get_readiness() const;
  [[nodiscard]] std::string_view get_role_name() const;
  [[nodiscard]] std::vector<std::string> list_recovery_warnings() const;
  [[nodiscard]] std::vector<std::string> list_warnings() const;

  Context context_;
  StateMachine& state_machine_;
  SiteClock site_clock_;
  HomeLinkMonitor home_link_;
  Recovery recovery_;
  FileStatusTracker file_statuses_{context_};
  Election election_;
  Applier applier_;
  Checkpointer checkpointer_;
  CopySender copy_sender_;
  ConfirmationRounds rounds_;
  std::variant<Leaderless, CopyReceiver, Follower, Leader, Failed> role_;
  ReplacedProcesses replaced_processes_;
  /// When a message of a replaced process last arrived.
  PerReplica<std::optional<MonotonicTime>> replaced_heard_at_{};
  /// The peers whose last message named another site incarnation than this replica's.
  ReplicaSet foreign_peers_;
  Exclusion exclusion_;
  /// Between on_leadership_gained() and on_leadership_lost().
  bool is_serving_ = false;
  /// The applier has a backlog that started before this replica served. A later one is due to the
  /// leader's load, which a handover only moves.
  bool is_lagging_ = false;
  bool is_stopping_ = false;
  std::string_view leadership_loss_cause_;
  TransferRequest transfer_request_;
  RunningTime next_health_handover_;
  RunningTime next_cut_link_handover_;
  RunningTime elected_at_;
  LogIndex applied_at_election_{};
  Instant now_{};
};

}  // namespace firmdb::replication
