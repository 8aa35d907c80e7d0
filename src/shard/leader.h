// Everything that a replica runs while it leads one term: owns the components, and routes messages
// and applied records to them.
#pragma once

#include <list>

#include "participant/block_collector.h"
#include "participant/read_service.h"
#include "participant/timestamp_locker.h"
#include "participant/voter.h"
#include "participant/witness.h"

#include "rules/expected_firing_monitor.h"
#include "rules/reading_release.h"
#include "sched/poll_budget.h"
#include "shard/arming_confirmer.h"
#include "shard/catalog_service.h"
#include "shard/cursor_service.h"
#include "shard/digest_service.h"
#include "shard/event_service.h"
#include "shard/login.h"
#include "shard/outcome_service.h"
#include "shard/predecessor_check.h"
#include "shard/publish_service.h"
#include "shard/recovery_service.h"
#include "shard/stream_service.h"
#include "shard/table_service.h"
#include "shard/transaction_service.h"
#include "shard/unchanged_slot_service.h"
#include "site/failover_buffer.h"

namespace firmdb::shard {

/// The parts of a shard that outlast a term.
struct LeaderDependencies {
  site::NodeContext& node;
  state::ShardState& state;
  site::SiteRouter& router;
  replication::ReplicatedLog& log;
  ProgramCache& programs;
  BackgroundExecutor& background;
  PredecessorCheck& predecessor_check;
};

class Leader final : public state::StateObserver {
 public:
  Leader(const LeaderDependencies& dependencies, state::Term term);

  /// The message is handled with a batch of others, at the latest in the next poll.
  void queue_site_message(ShardId sender, site::Message&& message);
  /// Call before the first poll. An encoded `entry` must be in the entry that started the term.
  void handle_buffered_message(site::FailoverBuffer::Entry entry);
  /// Appends `record` unless the log has one for its site.
  void record_incarnation(const state::IncarnationRecord& record);
  /// Invariant: an entry never commits before the points of the messages that caused it.
  void record_peer_point(const state::PeerPointRecord& record);
  void record_run(const state::RunRecord& record) { context_.log.start_run(record); }
  void record_branch(const state::BranchRecord& record) { context_.log.append_record(record); }
  void record_rollback(const state::RollbackRecord& record) { context_.log.append_record(record); }
  void record_version(const state::VersionRecord& record) { context_.log.append_record(record); }
  void append_lazy_records(ByteView records) { context_.log.append_lazy_records(records); }
  /// `step` is as returned by site::StepTracker::observe_time().
  void handle_clock_step(Duration step);
  /// `byte_count` is the size of the encoded request.
  void handle_client_request(PeerId peer, const Login& login, protocol::Request& request,
                             std::size_t byte_count);
  void remove_client(PeerId peer) {
    streams_.remove_peer(peer);
    acting_subscribers_.erase(peer);
  }
  void remove_subscriptions() { streams_.remove_subscriptions(); }
  bool has_transaction(const TransactionId& id) {
    return coordinator_.find_transaction(id) != nullptr;
  }
  /// Applies the oldest of the term's entries, and returns the size of its records without the
  /// samples, which were stored on arrival. `apply_other` takes the tags that state::Record lacks.
  std::size_t apply_next_entry(state::RetiredLoader apply_other);

  /// Runs timers and a bounded number of tasks, and proposes their records. Returns when to call it
  /// again.
  MonotonicTime poll();

  [[nodiscard]] const participant::LockTable& get_locks() const { return conflicts_.get_locks(); }
  RecoveryService& get_recovery() { return recovery_; }
  participant::IntentIndex& get_intents() { return intents_; }
  [[nodiscard]] const site::MemoryLimit& get_memory_limit() const { return context_.memory_limit; }
  void describe_load(protocol::StatusReply& status) const;

  void prefetch_records(std::span<const state::Record> records) const override;
  void on_vote_logged(const state::VoteRecord& record) override { voter_.on_vote_logged(record); }
  void on_resolution_logged(const state::ResolveRecord& record) override {
    voter_.on_resolution_logged(record);
  }
  [[nodiscard]] state::RowEntry* find_written_row(std::size_t index) const override {
    return intents_.get_scheduled_row(index);
  }
  void on_sensor_retired(ByteView key) override { episodes_.on_sensor_retired(key); }
  void on_writes_applied(std::size_t write_count) override {
    intents_.on_writes_applied(write_count);
  }
  void on_block_logged(const state::BlockId& id) override {
    coordinator_.get_decider().on_block_logged(id);
  }
  void on_ballot_logged(const state::BallotRecord& record, state::SlotMask slots,
                        const state::DeciderState& decider) override;
  void on_slots_chosen(const state::BlockId& id, state::SlotMask slots,
                       const state::DeciderState& decider) override {
    coordinator_.get_decider().on_slots_chosen(id, slots, decider);
  }
  void on_results_awaited(const state::BlockSlots& slots) override {
    coordinator_.get_results().on_results_awaited(slots);
  }
  void on_block_forgotten(const state::BlockId& id) override {
    coordinator_.get_results().on_block_forgotten(id);
    coordinator_.get_decider().on_block_forgotten(id);
  }
  void on_firing_logged(const state::Firing& firing) override;
  void on_firing_expected(const state::ExpectedFiring& firing) override {
    expected_firings_.watch_firing(firing);
  }
  void on_handoff_discarded(const TransactionId& id) override {
    handoffs_.on_handoff_discarded(id);
  }
  void on_firing_ended(const state::Firing& firing) override;
  bool prepare_children(const state::FiringBatch& batch) override {
    coordinator_.prefetch_children(batch);
    return true;
  }
  void prefetch_outcome(const state::Firing& firing) const override {
    coordinator_.prefetch_transaction(firing.id);
    order_.prefetch_family(firing);
  }
  void on_outcome_logged(const TransactionId& id, const state::Verdict& verdict,
                         ByteView decision) override {
    coordinator_.on_outcome_logged(id, verdict, decision);
  }

 private:
  struct DeferredRequest {
    PeerId peer{};
    Login login;
    protocol::Request request;
    std::size_t byte_count = 0;
    MonotonicTime expires_at;
    /// From then on, its answer does not wait for a newer catalog.
    MonotonicTime overdue_at;
    /// Set if it waits for its statement's compilation. While it is true, a retry is useless.
    std::shared_ptr<const bool> is_compiling;
  };

  // leader_clients.cpp
  Handling dispatch_request(PeerId peer, const Login& login, protocol::Request& request);
  /// Notes what `deferred` waits for, after a dispatch.
  void watch_request(DeferredRequest& deferred);
  /// Returns true if `deferred` is done or has expired.
  bool retry_request(DeferredRequest& deferred);
  MonotonicTime retry_deferred_requests();
  void adopt_compiled_catalog();

  // leader.cpp
  void prefetch_site_message(const site::Message& message, PrefetchStage stage) const;
  void handle_rejection(ShardId sender, const site::Rejection& rejection);
  void handle_site_message(ShardId sender, site::Message& message);
  void handle_queued_messages();
  void handle_shard_events();
  void deliver_local_messages();
  [[nodiscard]] MonotonicTime get_next_task_time() const;
  void run_tasks(bool has_waiting_readings);
  /// Returns when to call it again.
  MonotonicTime send_heartbeats();
  /// For more open blocks than a heartbeat lists.
  void send_long_watermark();

  site::LeaderContext context_;
  ProgramCache& programs_;
  PredecessorCheck& predecessor_check_;
  /// The catalog in use; null until the version that the term started with is compiled, and while
  /// the shard is loading.
  txn::CatalogPointer catalog_;
  program::CatalogVersion initial_catalog_version_;
  ClientLink link_;
  EventService events_{context_};
  DigestService digests_{context_};
  UnchangedSlotService unchanged_slots_{context_};

  participant::IntentIndex intents_{context_.state.rows, context_.state.votes,
                                    context_.memory_limit};
  participant::ConflictManager conflicts_{context_, context_.queue};
  participant::FenceEnforcer fences_{context_, context_.state.fences, intents_};
  participant::ReadService reads_;
  participant::TimestampLocker locker_{context_, conflicts_, fences_};
  participant::VoteChecker checker_{context_.state.rows, context_.memory_limit, conflicts_};
  participant::Voter voter_{{context_, context_.state.votes, context_.state.watermarks, fences_,
                             intents_, checker_, conflicts_}};
  participant::Witness witness_{context_, context_.state.witnessed_blocks,
                                context_.state.watermarks};
  participant::BlockCollector collector_{context_, context_.state};

  txn::FiringFactory firings_{context_};
  ArmingService arming_{context_, catalog_};
  ArmingConfirmer confirmer_{context_, link_, arming_};
  TransactionService transactions_{context_, link_, programs_, coordinator_, confirmer_};
  txn::Coordinator coordinator_{context_, programs_.get_catalogs(), firings_, transactions_,
                                conflicts_.get_locks()};

  rules::HandoffService handoffs_{context_, coordinator_, fences_};
  rules::ExpectedFiringMonitor expected_firings_{context_, coordinator_};
  rules::FiringOrder order_{context_, coordinator_, handoffs_, fences_, firings_};
  rules::EpisodeTracker episodes_{context_, firings_, coordinator_, order_};
  rules::TimeRules time_rules_{context_, episodes_};
  rules::ReadingIngest ingest_{context_, episodes_, time_rules_};
  rules::ReadingRelease release_{context_};

  OutcomeService outcomes_{context_, link_, coordinator_};
  CatalogService catalog_service_;
  PublishService publishes_{context_, link_, catalog_, ingest_};
  TableService tables_{context_, link_, conflicts_.get_locks()};
  StreamService streams_{context_, link_, programs_.get_catalogs()};
  CursorService cursors_{context_, link_, catalog_};
  RecoveryService recovery_{
      {context_, link_, programs_, catalog_service_, arming_, voter_, coordinator_.get_decider()}};

  std::list<DeferredRequest> deferred_requests_;
  std::size_t deferred_bytes_ = 0;
  /// The subscribers that act as a role other than their certificate's.
  absl::flat_hash_map<PeerId, Login> acting_subscribers_;
  std::optional<MonotonicTime> long_poll_started_at_;
  sched::PollBudget poll_budget_;
  MonotonicTime retry_deferred_at_;
  MonotonicTime long_watermark_at_;
  std::uint64_t seen_completion_count_ = 0;
  std::vector<site::Message> delivered_messages_;
  state::IncarnationTable appended_incarnations_;
  std::vector<std::pair<ShardId, site::Message>> queued_messages_;
};

}  // namespace firmdb::shard
