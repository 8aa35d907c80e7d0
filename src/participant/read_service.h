// Serves a site's rows to transactions: snapshot reads, locking reads and validation. A large
// request is served in steps, each of which is a task: journal/large-statements.md.
#pragma once

#include <functional>
#include <memory>

#include "participant/active_requests.h"
#include "participant/conflict_manager.h"
#include "participant/delete_retention.h"
#include "participant/fence_enforcer.h"
#include "participant/intent_index.h"
#include "participant/row_bounds.h"
#include "participant/sent_pages.h"
#include "participant/system_scan.h"
#include "program/catalog.h"
#include "site/leader_context.h"

namespace firmdb::participant {

/// Returns the generator for a key range of a system table, or nullptr if the leader is not ready.
using SystemGeneratorFactory = std::function<SystemScan::Generator(const program::KeyRange&)>;

/// Returns the site's latest compiled version, or nullptr if it has none.
using CatalogGetter = std::function<const program::Catalog*()>;

/// Whether the leader generates the rows of the key's table.
inline bool is_system_key(ByteView key) {
  const program::TableId table = program::get_table_id(key);
  return table < program::kFirstDefinitionId && table != program::kHoldOffsTable;
}

/// Whether the last range of `read` has a write at the very timestamp of `read`. A writer that is
/// to commit there cannot use that range, because versions lack the transaction ids that break the
/// tie.
inline bool has_tied_write(const RangeRead& read) {
  return read.newest_write == read.reader.position.first;
}

/// Returns the barrier after which the result of `read` survives a failover.
site::Barrier make_read_barrier(site::LogWriter& log, const RangeRead& read, std::uint64_t round);

class ReadService {
 public:
  ReadService(site::LeaderContext& context, IntentIndex& intents, ConflictManager& conflicts,
              FenceEnforcer& fences, SystemGeneratorFactory make_system_generator,
              CatalogGetter get_catalog)
      : context_(context),
        intents_(intents),
        conflicts_(conflicts),
        fences_(fences),
        make_system_generator_(std::move(make_system_generator)),
        get_catalog_(std::move(get_catalog)) {
    intents_.set_delete_listener(
        std::bind_front(&DeleteRetention::record_delete, &delete_retention_));
  }

  void handle_reads(const site::ReadBatch<site::Read>& batch);
  void handle_validations(const site::ReadBatch<site::Validate>& batch);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  template <typename Request>
  struct Progress;
  struct PendingRead;
  struct PendingValidation;

  /// Returns nullptr if `encoded` is malformed.
  template <typename Pending>
  std::shared_ptr<Pending> decode_request(ByteView encoded, bool can_share_reply);
  void handle_read(std::shared_ptr<PendingRead> pending);
  void schedule_read(std::shared_ptr<PendingRead> pending);
  void prefetch_items(const site::Read& request, PrefetchStage stage) const;
  void handle_validate(const std::shared_ptr<PendingValidation>& pending);
  /// Serves the items without a lock at `snapshot`, apart from the others.
  void split_read(const site::Read& request, Timestamp snapshot);
  void serve_read(const std::shared_ptr<PendingRead>& pending);
  /// Returns false if `pending` needs another step first.
  /// Whether `pending` may wait for its next lock in the row's LockQueue.
  [[nodiscard]] bool can_queue_for_lock(const PendingRead& pending) const;
  bool acquire_locks(const std::shared_ptr<PendingRead>& pending);
  /// Call before `pending` waits or pauses. Returns false if it is a copy of a request that does.
  bool try_suspend(const std::shared_ptr<PendingRead>& pending);
  bool try_suspend(const std::shared_ptr<PendingValidation>& pending);
  /// Returns the index of the first item that is not complete. The results of those before it are
  /// in `step_results_`, and its own new rows in LeaderContext::row_scratch.
  std::size_t read_items(PendingRead& pending, RangeRead& read);
  /// Returns true if `item` is complete.
  bool scan_system_table(PendingRead& pending, const site::ReadItem& item, RangeRead& read,
                         program::StoredRowBuffer& rows);
  void wait_for_blockers(const std::shared_ptr<PendingRead>& pending, const RangeRead& read);
  void wait_for_blockers(const std::shared_ptr<PendingValidation>& pending,
                         const Blockers& blockers, std::span<const ByteView> keys,
                         Preemption preemption);
  void continue_read(const std::shared_ptr<PendingRead>& pending);
  /// `results` are those of the items before `end_index` that have not been sent.
  void send_rows(PendingRead& pending, const RangeRead& read, ByteView results,
                 std::size_t end_index);
  /// Sends `reply` once `barrier` is passed.
  template <typename Reply>
  void send_reply(const Reply& reply, const site::Barrier& barrier,
                  const site::ReadBatcher::Route& route);
  void continue_validation(const std::shared_ptr<PendingValidation>& pending);
  void serve_validation(const std::shared_ptr<PendingValidation>& pending);
  bool bound_shares(const std::shared_ptr<PendingValidation>& pending, const Reader& reader,
                    site::Validated& reply);

  site::LeaderContext& context_;
  IntentIndex& intents_;
  ConflictManager& conflicts_;
  FenceEnforcer& fences_;
  SystemGeneratorFactory make_system_generator_;
  CatalogGetter get_catalog_;
  GuardEvaluator guards_;
  ByteWriter step_results_;
  SentPages sent_pages_;
  /// See site::Read::commit_lead.
  sched::TimerQueue<std::shared_ptr<PendingRead>> future_reads_;
  DeleteRetention delete_retention_{context_.state.rows, context_.log.get_clock()};
  /// By the index of the last item, which is in every resent copy.
  ActiveRequests<std::pair<AttemptId, std::uint32_t>, PendingRead> active_reads_;
  ActiveRequests<std::tuple<AttemptId, Timestamp, std::uint32_t>, PendingValidation>
      active_validations_;
  /// Each read that holds rows between steps has a copy, so use_count() bounds their number.
  std::shared_ptr<std::monostate> paused_read_token_ = std::make_shared<std::monostate>();
};

}  // namespace firmdb::participant
