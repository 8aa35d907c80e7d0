// Runs long programs in the background, the most critical first. A run cannot be preempted, so a
// more critical one starts beside it.
#include "program/paged_scan.h"
#include "txn/coordinator.h"
#include "txn/row_existence.h"

namespace firmdb::txn {
namespace {

constexpr std::size_t kBaseQueueCapacity = 64;
constexpr std::size_t kQueueCapacityPerCriticality = 8;
/// The top criticality may add one more.
constexpr int kMaxConcurrentRuns = 2;
/// A run fetches the home site's rows in rounds, and is repeated after each. A chain of dependent
/// reads would need a round for each, so after this many it pauses the shard's thread for them.
constexpr std::uint8_t kMaxLocalMisses = 4;
/// A run with more writes also divides them among their shards.
constexpr std::size_t kMaxUnsplitWrites = 256;

std::uint32_t get_criticality_bit(int criticality) {
  return 1U << static_cast<unsigned>(std::min<int>(criticality, kMaxCriticality));
}

}  // namespace

/// Owns everything that the run uses, because its transaction can end meanwhile.
struct Execution::BackgroundRun final : program::ReadSource {
  BackgroundRun(Transaction& transaction, const program::ExecutionContext& context,
                MonotonicTime now)
      : attempt(transaction.attempt.header.id),
        info(transaction.info),
        catalog(transaction.catalog),
        statement(transaction.client ? transaction.client->statement : nullptr),
        code(transaction.program),
        skipped_sites(transaction.skipped_sites),
        shard_counts(context.shard_counts.begin(), context.shard_counts.end()),
        execution(context),
        created_at(now),
        locks_all_reads(transaction.is_interactive() || transaction.locks_all_reads),
        commits_writes(context.is_final && !transaction.probe && !transaction.lineage.is_shadow()),
        has_parent(transaction.attempt.header.parent.has_value()),
        is_episode_member(transaction.is_episode_member()),
        // An abort still needs the list of locks.
        reads(std::exchange(transaction.attempt.run->reads,
                            transaction.attempt.run->reads.copy_without_rows())),
        effects(transaction.attempt.run->effects),
        paged_scans(transaction.attempt.run->paged_scans
                        ? std::move(transaction.attempt.run->paged_scans)
                        : std::make_shared<program::PagedScans>()) {
    execution.transaction = &info;
    execution.skipped_sites = skipped_sites;
    execution.shard_counts = shard_counts;
    if (context.disarmed_rules != nullptr) {
      execution.disarmed_rules = &(disarmed_rules = *context.disarmed_rules);
    }
    execution.paged_scans = paged_scans.get();
    paged_scans->check_read_ahead = std::bind_front(&BackgroundRun::check_read_ahead, this);
  }

  /// A quarter of the transaction's bytes remains for the rows that it needs.
  [[nodiscard]] program::ReadAhead check_read_ahead(const program::ReadRequest& request) const {
    constexpr std::size_t kMaxBytes = (ReadSet::kMaxBytes / 4 * 3) - program::kMaxReadBytes;
    std::size_t pending_bytes = 0;
    for (const ReadSet::Entry& entry : reads.get_entries()) {
      if (entry.request == request) {
        return program::ReadAhead::kAllowed;
      }
      if (entry.is_pending() && !entry.request.range.is_point()) {
        pending_bytes += program::kMaxReadBytes;
      }
    }
    if (reads.get_byte_count() > kMaxBytes) {
      return program::ReadAhead::kRefused;
    }
    return reads.get_byte_count() + pending_bytes > kMaxBytes ? program::ReadAhead::kUndecided
                                                              : program::ReadAhead::kAllowed;
  }

  std::optional<program::StoredRows> read_rows(const program::ReadRequest& request) override {
    const auto [entry, is_new] = reads.find_or_add(request, locks_all_reads);
    paged_scans->request_count += is_new ? 1 : 0;
    if (is_new && read_local_rows && request.get_shard() == get_home_shard(info.id) &&
        paged_scans->scan_count == 0) {
      read_local_rows(*entry);
    }
    entry->raise_snapshot_age(execution, created_at);
    return entry->get_rows();
  }

  void release_rows(const program::ReadRequest& request) override {
    if (!request.range.is_point()) {
      const ReadSet::Entry* const entry = reads.find_or_add(request, locks_all_reads).first;
      released_indexes.push_back(entry - reads.get_entries().data());
    }
  }

  void run_program() {
    result = std::make_unique<program::ExecutionResult>(
        code != nullptr ? execute_program(*code, info.arguments, execution, *this, effects)
                        : execute_deferred(execution, *this, effects));
    if (paged_scans->scan_count > 0 && paged_scans->request_count > program::kMaxReadRequests &&
        result->status == program::ExecutionStatus::kNeedsRows) {
      *result = {program::ExecutionStatus::kFailed,
                 {Reason::kLimitExceeded,
                  fmt::format("statement reads more than {} keys, key ranges and pages",
                              program::kMaxReadRequests)}};
    }
    for (const std::size_t index : released_indexes) {
      reads.release_entry(reads.get_entries()[index]);
    }
    if (paged_scans->scan_count == 0 || result->status != program::ExecutionStatus::kNeedsRows) {
      paged_scans.reset();
    }
    if (commits_writes && result->status == program::ExecutionStatus::kCompleted &&
        effects.writes.size() > kMaxUnsplitWrites) {
      split_effects();
    }
  }

  void split_effects() {
    const program::ShardMap map = execution.get_shard_map();
    split_writes = std::make_unique<SplitWrites>(SplitWrites{{}, list_written_rows(effects, map)});
    program::split_effects(effects, map, reads.empty() && !has_parent, split_writes->writes);
    if ((is_episode_member || effects.owns_hold_off) && execution.use_intents) {
      // The call in begin_commit() then decodes only the first shard's part.
      require_changed_row(split_writes->writes);
    }
  }

  AttemptId attempt;
  TransactionInfo info;
  CatalogPointer catalog;
  std::shared_ptr<const program::Program> statement;
  const program::Program* code;
  std::vector<SiteId> skipped_sites;
  std::vector<ShardIndex> shard_counts;
  program::RuleIdSet disarmed_rules;
  program::ExecutionContext execution;
  MonotonicTime created_at;
  bool locks_all_reads;
  bool commits_writes;
  bool has_parent;
  bool is_episode_member;
  ReadSet reads;
  /// Of the entries whose rows are freed after the run.
  std::vector<std::size_t> released_indexes;
  program::Effects effects;
  std::shared_ptr<program::PagedScans> paged_scans;
  std::unique_ptr<program::ExecutionResult> result;
  std::unique_ptr<SplitWrites> split_writes;
  /// Empty unless the run reads the home site's rows itself.
  std::function<void(ReadSet::Entry&)> read_local_rows;
};

void Execution::queue_background_run(Transaction& transaction) {
  const Criticality criticality = transaction.get_criticality();
  if (background_queue_.size() >=
      kBaseQueueCapacity + (kQueueCapacityPerCriticality * criticality)) {
    coordinator_.refuse_transaction(transaction,
                                    {Reason::kOverload, "too many long programs are waiting"});
    return;
  }
  transaction.stage = Stage::kRunningInBackground;
  background_queue_.emplace(-criticality, transaction.info.deadline, transaction.attempt.header.id);
  start_next_background_run();
}

void Execution::start_next_background_run() {
  while (!background_queue_.empty()) {
    const int criticality = -std::get<int>(*background_queue_.begin());
    if (running_criticalities_ >= get_criticality_bit(criticality) ||
        (std::popcount(running_criticalities_) >= kMaxConcurrentRuns &&
         !context_.node.policy.is_top(criticality))) {
      return;
    }
    Transaction* transaction = find_attempt(std::get<AttemptId>(*background_queue_.begin()));
    background_queue_.erase(background_queue_.begin());
    if (transaction == nullptr) {
      continue;
    }
    running_criticalities_ |= get_criticality_bit(criticality);
    const auto run = std::make_shared<BackgroundRun>(
        *transaction, make_execution_context(*transaction), context_.node.now.monotonic);
    if (transaction->attempt.run->local_miss_count == kMaxLocalMisses) {
      run->read_local_rows = [&background = context_.background, &run = *run,
                              handle = std::weak_ptr(handle_)](ReadSet::Entry& entry) {
        background.run_exclusively([&] {
          if (const auto execution = handle.lock()) {
            (*execution)->read_for_background_run(run, entry);
          }
        });
      };
    }
    auto complete = [run, criticality, handle = std::weak_ptr(handle_)] {
      if (const auto execution = handle.lock()) {
        (*execution)->finish_background_run(*run, criticality);
      }
    };
    context_.background.submit_request_work(
        static_cast<Criticality>(criticality), [run] { run->run_program(); }, std::move(complete));
  }
}

void Execution::read_for_background_run(BackgroundRun& run, ReadSet::Entry& entry) {
  Transaction* transaction = find_attempt(run.attempt);
  if (transaction == nullptr) {
    return;
  }
  Run& attempt = *transaction->attempt.run;
  AttemptReadSource source(context_, locks_, run.reads, transaction->info.id, attempt.snapshot,
                           run.locks_all_reads);
  source.read_local_rows(entry);
  if (transaction->client) {
    source.protect_samples(attempt.barrier);
  }
}

// Invariant: an attempt leaves kRunningInBackground only here or by ending.
void Execution::finish_background_run(BackgroundRun& run, int criticality) {
  if (Transaction* transaction = find_attempt(run.attempt)) {
    admission_.record_background_run(*transaction, context_.node.now.monotonic - run.created_at);
    Run& attempt = *transaction->attempt.run;
    attempt.reads = std::move(run.reads);
    attempt.paged_scans = std::move(run.paged_scans);
    if (run.result->status != program::ExecutionStatus::kNeedsRows) {
      attempt.effects = std::move(run.effects);
      attempt.split_writes = std::move(run.split_writes);
      attempt.local_miss_count = 0;
    } else if (attempt.local_miss_count < kMaxLocalMisses &&
               std::ranges::count(attempt.reads.list_pending_shards(), context_.get_shard()) > 0) {
      ++attempt.local_miss_count;
    }
    attempt.background_result = std::move(run.result);
    admission_.enqueue_transaction(*transaction);
  }
  running_criticalities_ &= ~get_criticality_bit(criticality);
  start_next_background_run();
}

}  // namespace firmdb::txn
