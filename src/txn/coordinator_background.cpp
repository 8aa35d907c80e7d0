// Runs long programs on the background thread, one at a time and the most critical first.
#include "txn/coordinator.h"

namespace firmdb::txn {
namespace {

constexpr std::size_t kBaseQueueCapacity = 64;
constexpr std::size_t kQueueCapacityPerCriticality = 8;

}  // namespace

/// Owns everything that the run uses, because its transaction can end meanwhile.
struct Coordinator::BackgroundRun final : program::ReadSource {
  BackgroundRun(Transaction& transaction, const program::ExecutionContext& context)
      : attempt(transaction.attempt.header.id),
        info(transaction.info),
        catalog(transaction.catalog),
        statement(transaction.client ? transaction.client->statement : nullptr),
        code(transaction.program),
        execution(context),
        locks_all_reads(transaction.is_interactive() || transaction.locks_all_reads),
        // An abort still needs the list of locks.
        reads(std::exchange(transaction.attempt.reads,
                            transaction.attempt.reads.copy_without_rows())),
        effects(transaction.attempt.effects) {
    execution.transaction = &info;
  }

  const std::vector<program::StoredRow>* read_rows(const program::ReadRequest& request) override {
    const ReadSet::Entry* entry = reads.find_or_add(request, locks_all_reads).first;
    return entry->read_at ? &entry->rows : nullptr;
  }

  void run_program() {
    result = std::make_unique<program::ExecutionResult>(
        code != nullptr ? execute_program(*code, info.arguments, execution, *this, effects)
                        : execute_deferred(execution, *this, effects));
  }

  AttemptId attempt;
  TransactionInfo info;
  CatalogPointer catalog;
  std::shared_ptr<const program::Program> statement;
  const program::Program* code;
  program::ExecutionContext execution;
  bool locks_all_reads;
  ReadSet reads;
  program::Effects effects;
  std::unique_ptr<program::ExecutionResult> result;
};

void Coordinator::queue_background_run(Transaction& transaction) {
  const TransactionInfo& info = transaction.info;
  if (background_queue_.size() >=
      kBaseQueueCapacity + (kQueueCapacityPerCriticality * info.criticality)) {
    refuse_transaction(transaction, {Reason::kOverload, "too many long programs are waiting"});
    return;
  }
  transaction.phase = Phase::kRunningInBackground;
  background_queue_.emplace(-info.criticality, info.deadline, transaction.attempt.header.id);
  start_next_background_run();
}

void Coordinator::start_next_background_run() {
  while (!is_background_busy_ && !background_queue_.empty()) {
    Transaction* transaction = find_attempt(std::get<AttemptId>(*background_queue_.begin()));
    background_queue_.erase(background_queue_.begin());
    if (transaction == nullptr) {
      continue;
    }
    is_background_busy_ = true;
    const auto run =
        std::make_shared<BackgroundRun>(*transaction, make_execution_context(*transaction));
    auto complete = [run, handle = std::weak_ptr(handle_)] {
      if (const auto coordinator = handle.lock()) {
        (*coordinator)->finish_background_run(*run);
      }
    };
    context_.background.submit_work([run] { run->run_program(); }, std::move(complete));
  }
}

// Invariant: an attempt leaves kRunningInBackground only here or by ending.
void Coordinator::finish_background_run(BackgroundRun& run) {
  if (Transaction* transaction = find_attempt(run.attempt)) {
    Attempt& attempt = transaction->attempt;
    attempt.reads = std::move(run.reads);
    if (run.result->status != program::ExecutionStatus::kNeedsRows) {
      attempt.effects = std::move(run.effects);
      attempt.local_miss_count = 0;
    } else if (std::ranges::count(attempt.reads.list_pending_sites(), context_.get_site()) > 0) {
      ++attempt.local_miss_count;
    }
    attempt.background_result = std::move(run.result);
    enqueue_transaction(*transaction);
  }
  is_background_busy_ = false;
  start_next_background_run();
}

}  // namespace firmdb::txn
