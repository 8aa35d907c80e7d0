#include "shard/statement_cache.h"

#include "shard/background_work.h"

namespace firmdb::shard {
namespace {

/// A compilation cannot be preempted, so the last ones are reserved for more critical statements.
constexpr std::size_t kMaxCompilingCount = 4;
constexpr std::ptrdiff_t kMaxCompilingAtOrAboveCriticality = 2;
/// A new statement is refused only from the first of these positions, and always from the second.
constexpr std::ptrdiff_t kMinRefusedPosition = 16;
constexpr std::ptrdiff_t kMaxQueuePosition = 512;
constexpr int kCompileTimeSampleCount = 16;
/// These bound the waiting statements, and the compiled ones.
constexpr std::size_t kMaxStatementCount = 1024;
constexpr std::size_t kMaxWaitingBytes = std::size_t{8} << 20U;
constexpr std::size_t kMaxCompiledBytes = std::size_t{1} << 20U;

}  // namespace

const sql::Compiled<program::Program>* StatementCache::find_statement(
    const txn::CatalogPointer& catalog, std::string_view text, Criticality criticality,
    WallTime deadline) {
  const program::CatalogVersion version = catalog->source.version;
  const Rank rank{-criticality, deadline, ++arrival_count_};
  StatementPointer statement;
  if (const auto found = statements_.find(StatementKey(version, text));
      found == statements_.end()) {
    if (!can_compile_in_time(rank)) {
      static const sql::Compiled<program::Program> kRefusal =
          Error{Reason::kOverload, "too many new statements wait for their compilation"};
      return &kRefusal;
    }
    statement = std::make_shared<Statement>(Statement{version, std::string(text), catalog});
    statements_.emplace(StatementKey(version, statement->text), statement);
  } else if (found->second->result) {
    return &*found->second->result;
  } else if (found->second->catalog && rank < found->second->rank) {
    statement = take_waiting(found->second->rank);
  } else {
    return nullptr;
  }
  statement->rank = rank;
  waiting_bytes_ += text.size();
  waiting_.emplace(rank, std::move(statement));
  start_compilations();
  // The request of a dropped statement is still deferred, and queues it again.
  while (waiting_.size() > kMaxStatementCount || waiting_bytes_ > kMaxWaitingBytes) {
    forget_statement(*take_waiting(waiting_.rbegin()->first));
  }
  return nullptr;
}

bool StatementCache::can_compile_in_time(const Rank& rank) const {
  const auto position = std::distance(waiting_.begin(), waiting_.lower_bound(rank));
  return position < kMinRefusedPosition ||
         (position < kMaxQueuePosition &&
          position * compile_time_ / kMaxCompilingAtOrAboveCriticality <=
              (std::get<WallTime>(rank) - now_.wall) / 2);
}

std::shared_ptr<const bool> StatementCache::watch_statement(program::CatalogVersion version,
                                                            std::string_view text) const {
  const auto found = statements_.find(StatementKey(version, text));
  return found != statements_.end()
             ? std::shared_ptr<const bool>(found->second, &found->second->is_pending)
             : nullptr;
}

StatementCache::StatementPointer StatementCache::take_waiting(Rank rank) {
  StatementPointer statement = std::move(waiting_.extract(rank).mapped());
  waiting_bytes_ -= statement->text.size();
  return statement;
}

void StatementCache::forget_statement(Statement& statement) {
  statement.is_pending = false;
  statements_.erase(StatementKey(statement.version, statement.text));
}

void StatementCache::start_compilations() {
  while (!waiting_.empty() && compiling_ranks_.size() < kMaxCompilingCount) {
    const Rank rank = waiting_.begin()->first;
    const auto is_as_critical = [&](const Rank& other) {
      return std::get<int>(other) <= std::get<int>(rank);
    };
    if (std::ranges::count_if(compiling_ranks_, is_as_critical) >=
        kMaxCompilingAtOrAboveCriticality) {
      return;
    }
    const StatementPointer statement = take_waiting(rank);
    if (std::get<WallTime>(rank) <= now_.wall) {
      forget_statement(*statement);
      continue;
    }
    compiling_ranks_.push_back(rank);
    compute_in_background(
        background_,
        [catalog = std::move(statement->catalog), statement] {
          return sql::compile_statement(*catalog, statement->text);
        },
        [this, statement, started_at = now_.monotonic](sql::Compiled<program::Program>&& result) {
          compile_time_ += (now_.monotonic - started_at - compile_time_) / kCompileTimeSampleCount;
          statement->is_pending = false;
          statement->result = std::move(result);
          finish_compilation(statement);
        },
        static_cast<Criticality>(-std::get<int>(rank)));
  }
}

void StatementCache::finish_compilation(const StatementPointer& statement) {
  std::vector<StatementPointer> evicted;
  // The newest entries stay, so that the requests that wait for them find them.
  for (; compiled_.size() > kMaxCompilingCount &&
         (compiled_.size() >= kMaxStatementCount || compiled_bytes_ > kMaxCompiledBytes);
       compiled_.pop_front()) {
    compiled_bytes_ -= compiled_.front()->text.size();
    forget_statement(*compiled_.front());
    evicted.push_back(std::move(compiled_.front()));
  }
  destroy_in_background(background_, std::move(evicted));
  compiled_.push_back(statement);
  compiled_bytes_ += statement->text.size();
  std::erase(compiling_ranks_, statement->rank);
  ++completion_count_;
  start_compilations();
}

}  // namespace firmdb::shard
