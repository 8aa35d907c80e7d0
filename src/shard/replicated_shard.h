// The implementation of Shard.
#pragma once

#include "replication/replica.h"
#include "shard/client_forwarder.h"
#include "shard/client_registry.h"
#include "shard/leader.h"
#include "shard/link_checker.h"
#include "shard/shard.h"
#include "shard/sibling_monitor.h"
#include "shard/stored_data.h"
#include "shard/version_tracker.h"
#include "site/failover_buffer.h"
#include "state/snapshot.h"

namespace firmdb::shard {

class ReplicatedShard final : public Shard, private replication::StateMachine {
 public:
  ReplicatedShard(ShardOptions options, Network& network, replication::LogStore& log_store,
                  BackgroundExecutor& background);

  void on_connect(PeerId peer, std::string_view identity, Instant now) override;
  void on_disconnect(PeerId peer, Instant now) override;
  void on_message(PeerId peer, ByteView message, Instant now) override;
  MonotonicTime poll(Instant now) override;
  void send_heartbeats(Instant now) override { replica_.send_heartbeats(now); }

  void update_topology(Topology topology) override;
  void transfer_leadership(std::optional<ReplicaIndex> target) override {
    replica_.transfer_leadership(target);
  }

  void begin_shutdown() override { replica_.begin_shutdown(); }

  // shard_recovery.cpp
  [[nodiscard]] Bytes encode_fence_notice(ShardId shard) override;
  void handle_fence_notice(ShardId sender, ByteView notice, Instant now) override;

  // shard_status.cpp
  [[nodiscard]] bool is_leader() const override { return leader_ != nullptr; }
  [[nodiscard]] std::string_view get_leadership_loss_cause() const override {
    return state_->history.rollback ? "rolled_back" : replica_.get_leadership_loss_cause();
  }
  [[nodiscard]] protocol::StatusReply get_status() const override;
  [[nodiscard]] std::vector<HeldLock> list_locks() const override;
  [[nodiscard]] std::uint64_t get_work_count() const override { return node_.work_count; }

 private:
  /// What precedes the creation of `leader_` in a term whose first entry is applied.
  struct Takeover {
    /// The neighbors and siblings that have sent no echo.
    std::vector<ShardId> awaited_shards;
    MonotonicTime echo_deadline;
    MonotonicTime next_request_at;
    bool has_unapplied_entry = false;
    /// A majority of the replicas has new or copied files, and the streams still have their
    /// numbers.
    bool has_unverified_files = false;
    /// The branch on which the site will serve, if `has_unverified_files`.
    replication::BranchId new_branch = 0;
    /// This shard has never served, and its site's first shard has sent no echo.
    bool awaits_first_shard = false;

    [[nodiscard]] bool is_waiting(MonotonicTime now) const {
      return awaits_first_shard || (!awaited_shards.empty() && now < echo_deadline);
    }
    /// Says why `shard` waits without a timeout, if it does.
    void append_warnings(ShardId shard, std::vector<std::string>& warnings) const;
  };

  /// The identity that `sender` has logged for this shard.
  struct FenceReport {
    ShardId sender;
    state::PeerIdentity identity;
  };

  void apply_entry(ByteView entry) override;
  [[nodiscard]] std::optional<std::string> find_failure() const override {
    return versions_.is_build_outdated() ? std::optional(versions_.describe_outdated_build())
                                         : std::nullopt;
  }
  [[nodiscard]] replication::SiteIncarnation get_site_incarnation() const override {
    return state_->get_disk_incarnation();
  }
  [[nodiscard]] bool has_pending_work() const override;
  [[nodiscard]] bool has_cut_link() const override { return router_.has_cut_link(); }
  void on_leadership_lost() override;
  void begin_snapshot() override { snapshot_.emplace(*state_); }
  bool write_snapshot_chunk(ByteWriter& chunk) override;
  void cancel_snapshot() override { snapshot_.reset(); }
  void begin_restore() override;
  bool restore_chunk(ByteView chunk) override;
  void finish_restore() override;

  /// Site time moves by up to twice the clock error when another clock becomes the median, and by
  /// the measurement error. A larger change is a step.
  [[nodiscard]] Duration get_step_tolerance() const {
    return (2 * node_.options.max_clock_error) + std::chrono::milliseconds(10);
  }
  /// Everything of poll() except the announcements to clients.
  MonotonicTime poll_components(Instant now);
  void set_time(Instant now);
  void update_continuity();
  bool handle_site_message(NodeId sender, ByteView message);
  void observe_clock(ShardId sender, const site::Envelope& envelope);
  /// Logs what an accepted `envelope` says about the sites' identities. Requires `leader_`.
  void record_identities(ShardId sender, const site::Envelope& envelope);
  void attach_state();
  void adopt_voters();
  /// Adds the sites that have run but that the cluster file lacks, which are then unreachable.
  void complete_topology();

  // shard_recovery.cpp
  void adopt_fences();
  void describe_predecessor_call(std::vector<std::string>& warnings) const;
  [[nodiscard]] bool is_later_generation(ShardId shard, state::PeerIdentity identity) const;
  [[nodiscard]] bool is_same_shard(ShardId shard, state::PeerIdentity identity) const;
  /// Returns false, and has no effect, unless `report` names a later generation of this shard.
  bool handle_fence_report(FenceReport report);
  /// Acts on an `envelope` that names a later generation than this replica knows, of its sender or
  /// of this shard. Returns false for any other.
  bool handle_later_generation(ShardId sender, const site::Envelope& envelope);
  /// True if a recovery requires that `message` has no effect.
  [[nodiscard]] bool is_excluded_by_recovery(const site::Message& message) const;
  /// Returns why the shard counts as having no leader, if this replica leads it while it needs
  /// `firmdb site recover` or is being recovered.
  [[nodiscard]] std::optional<Error> find_outage() const;
  /// Tells the clients when find_outage() changes. Requires `leader_`.
  void announce_outage();
  void handle_recovery_step(PeerId peer, const Login& login, const protocol::RecoveryStep& step);

  // shard_takeover.cpp
  Bytes make_first_entry() override;
  void on_leadership_gained(state::Term term) override;
  /// Requires `takeover_`. Returns when to call it again.
  MonotonicTime advance_takeover();
  /// The records that must be applied before this replica serves, if there are any.
  std::vector<state::Record> take_takeover_records();
  void create_leader();
  /// The branch that the takeover is about to log, or 0.
  [[nodiscard]] replication::BranchId get_next_branch() const;
  [[nodiscard]] replication::FileState get_file_state() const override;
  void answer_rejected_envelope(ShardId sender, const site::Envelope& envelope);
  void handle_echo(ShardId shard, const site::Heartbeat& heartbeat);
  /// Requires `leader_`.
  void check_echo(ShardId shard);
  /// Requires `leader_`.
  void check_client_history(const Login& login);
  /// Logs, once in each run, that a neighbor or an operator accepts the log. Requires `leader_`.
  void record_acceptance();
  /// Logs `upgrade_branch_` once every replica has stored it. Requires `leader_`.
  void record_upgrade_branch();
  [[nodiscard]] bool is_log_accepted();
  void check_majority_restart();
  /// Call it before `machine_time_` becomes `now`.
  void check_suspension(Instant now);
  [[nodiscard]] state::RunRecord draw_run() const;
  [[nodiscard]] replication::BranchId draw_branch(std::uint32_t generation_increment) const;

  // shard_clients.cpp
  /// `is_lookup` is as in protocol::ForwardedRequest.
  bool handle_client_message(PeerId peer, ByteView message, bool is_lookup = false);
  bool forward_client_request(PeerId peer, ByteView message);
  bool handle_forwarded_message(NodeId sender, ByteView message);
  /// Starts to tell the clients of this replica's term and role.
  void announce_term();
  /// Returns when to call it again.
  MonotonicTime continue_announcement();
  /// Sends find_home_report() to `peer`, if there is one.
  void report_home_state(PeerId peer);
  /// Tells the clients of a shard that spans sites about this replica's election. Their requests
  /// then travel while the term's first entry commits, which saves a round trip.
  void announce_election();
  /// True from announce_election() until this replica serves or loses its term.
  [[nodiscard]] bool is_awaiting_first_commit() const;
  /// Returns false if the buffer is full.
  bool buffer_early_request(PeerId peer, ByteView message);
  void handle_early_requests();
  void handle_hello(PeerId peer, Login login, const protocol::Hello& hello);
  void handle_transfer(PeerId peer, const Login& login,
                       const protocol::TransferLeadership& request);
  void handle_replica_change(PeerId peer, const Login& login,
                             const protocol::ChangeReplicas& request);
  void handle_version_change(PeerId peer, const Login& login,
                             const protocol::AdvanceVersion& request);
  [[nodiscard]] bool may_administer(const Login& login) const;
  [[nodiscard]] bool is_administrator(const std::string& role) const;
  [[nodiscard]] protocol::LeaderInfo make_leader_info(const Login& login) const;
  [[nodiscard]] ClientLink make_link() const { return {node_, replica_.get_term()}; }

  ClientForwarder forwarder_;
  site::NodeContext node_;
  BackgroundExecutor& background_;
  std::function<void(protocol::StatusReply&)> extend_status_;
  std::unique_ptr<state::ShardState> state_;
  std::optional<state::SnapshotWriter> snapshot_;
  StateLoader loader_;
  VersionTracker versions_;
  RecordExtension extension_;
  site::SiteRouter router_{node_};
  LinkChecker link_checker_{node_, router_};
  SiblingMonitor sibling_monitor_;
  site::FailoverBuffer failover_buffer_;
  PredecessorCheck predecessor_check_;
  ProgramCache programs_;
  ClientRegistry clients_;
  replication::Replica replica_;
  std::optional<Takeover> takeover_;
  std::unique_ptr<Leader> leader_;
  /// By client id: its latest protocol::ChangeReplicas that this replica has handled.
  absl::btree_map<std::uint64_t, protocol::RequestId> replica_change_ids_;
  /// The number of sites in the cluster file.
  std::size_t configured_site_count_ = node_.topology.size();
  ClusterLayout configured_layout_ = compute_layout(node_.topology);
  /// The machine's clocks at the event being handled.
  Instant machine_time_;
  bool has_site_time_ = false;
  std::uint64_t random_seed_;
  /// This process has applied the first entry of a running leader, so it continues that run.
  bool has_joined_run_ = false;
  /// A majority of the replicas has restarted during the applied run.
  bool needs_new_run_ = false;
  /// This process may have been suspended, and restored with its memory, during the applied run.
  bool was_suspended_ = false;
  /// These three are as in ShardOptions.
  bool should_clear_rollback_;
  bool accepts_unverified_files_;
  bool is_added_at_upgrade_;
  /// An operator has vouched for the files, whatever a client has seen.
  const bool has_accepted_files_ = should_clear_rollback_ || accepts_unverified_files_;
  /// `leader_` has appended a state::RollbackRecord.
  bool is_rollback_suspected_ = false;
  /// The latest report of a later generation. A new `leader_` handles it before any request.
  std::optional<FenceReport> fence_report_;
  /// The last call of encode_fence_notice() for a recovered shard.
  std::optional<std::pair<ShardId, MonotonicTime>> predecessor_call_;
  /// The run for which `leader_` has appended an acceptance.
  std::optional<state::RunId> accepted_run_;
  /// What `leader_` announces while the log of an earlier format has no branch, or 0.
  replication::BranchId upgrade_branch_ = 0;
  bool is_upgrade_branch_appended_ = false;
  /// The latest term that the connected clients were told of.
  state::Term announced_term_{};
  program::CatalogWriter announced_writer_;
  bool has_announced_outage_ = false;
  /// The term of announce_election(), until this replica serves.
  std::optional<state::Term> elected_term_;
  /// The clients' messages that arrived while is_awaiting_first_commit(), and their total size.
  std::vector<std::pair<PeerId, Bytes>> early_requests_;
  std::size_t early_request_bytes_ = 0;
  /// Set when the replica changes something that the leader must act on.
  bool has_replica_progress_ = false;
};

}  // namespace firmdb::shard
