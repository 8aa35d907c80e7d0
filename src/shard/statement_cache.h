// Compiles clients' SQL statements outside the shard's thread, by criticality and then deadline,
// and keeps the most recent ones.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/actor.h"
#include "sql/compiler.h"
#include "txn/catalog_cache.h"

namespace firmdb::shard {

class StatementCache {
 public:
  /// `now` is the node's time, which its owner keeps current.
  StatementCache(BackgroundExecutor& background, const Instant& now)
      : background_(background), now_(now) {}

  /// Returns nullptr and queues a compilation if the statement is not cached. The result is valid
  /// until the next background completion. It is Reason::kOverload if the statements ahead would
  /// take over half of the time until `deadline`.
  const sql::Compiled<program::Program>* find_statement(const txn::CatalogPointer& catalog,
                                                        std::string_view text,
                                                        Criticality criticality, WallTime deadline);
  /// Returns a flag that is true until the statement is compiled or dropped, or nullptr.
  [[nodiscard]] std::shared_ptr<const bool> watch_statement(program::CatalogVersion version,
                                                            std::string_view text) const;
  [[nodiscard]] std::uint64_t get_completion_count() const { return completion_count_; }

 private:
  /// The negated criticality, the deadline and the arrival sequence: the smallest compiles first.
  using Rank = std::tuple<int, WallTime, std::uint64_t>;
  using StatementKey = std::pair<program::CatalogVersion, std::string_view>;

  struct Statement {
    program::CatalogVersion version = 0;
    std::string text;
    /// Null once the compilation has started.
    txn::CatalogPointer catalog;
    Rank rank;
    std::optional<sql::Compiled<program::Program>> result;
    bool is_pending = true;
  };
  using StatementPointer = std::shared_ptr<Statement>;

  [[nodiscard]] bool can_compile_in_time(const Rank& rank) const;
  StatementPointer take_waiting(Rank rank);
  void forget_statement(Statement& statement);
  void start_compilations();
  void finish_compilation(const StatementPointer& statement);

  BackgroundExecutor& background_;
  const Instant& now_;
  /// The waiting, compiling and compiled statements. A key points into its statement.
  absl::flat_hash_map<StatementKey, StatementPointer> statements_;
  absl::btree_map<Rank, StatementPointer> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::vector<Rank> compiling_ranks_;
  /// Oldest first.
  std::deque<StatementPointer> compiled_;
  std::size_t compiled_bytes_ = 0;
  /// A running mean.
  Duration compile_time_{};
  std::uint64_t arrival_count_ = 0;
  std::uint64_t completion_count_ = 0;
};

}  // namespace firmdb::shard
