// Compiles the replicated catalog, and clients' SQL statements, outside the shard's thread. Every
// replica keeps its catalog compiled, so a new leader can serve at once.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/actor.h"
#include "shard/catalog_compiler.h"
#include "state/records.h"
#include "txn/catalog_cache.h"

namespace firmdb::shard {

class ProgramCache {
 public:
  ProgramCache(BackgroundExecutor& background, CatalogCompiler compiler)
      : background_(background), compiler_(compiler) {}

  /// Starts to compile `record` unless it is compiled or a compilation is running.
  void compile_catalog(const std::shared_ptr<const state::CatalogRecord>& record);
  /// Returns nullptr and starts a compilation if the statement is not cached. The result is valid
  /// until the next background completion.
  const sql::Compiled<program::Program>* find_statement(const txn::CatalogPointer& catalog,
                                                        const std::string& text);

  [[nodiscard]] CatalogCompiler get_compiler() const { return compiler_; }
  [[nodiscard]] const txn::CatalogCache& get_catalogs() const { return catalogs_; }
  /// Grows with each finished compilation.
  [[nodiscard]] std::uint64_t get_completion_count() const { return completion_count_; }
  /// Set if this release cannot compile the latest catalog.
  [[nodiscard]] const std::optional<Error>& get_catalog_error() const { return catalog_error_; }

 private:
  using StatementKey = std::pair<program::CatalogVersion, std::string>;

  BackgroundExecutor& background_;
  CatalogCompiler compiler_;
  txn::CatalogCache catalogs_;
  std::optional<program::CatalogVersion> submitted_version_;
  bool is_compiling_catalog_ = false;
  std::optional<Error> catalog_error_;
  absl::flat_hash_map<StatementKey, sql::Compiled<program::Program>> statements_;
  /// The keys of `statements_`, oldest first.
  std::deque<StatementKey> statement_order_;
  std::size_t statement_bytes_ = 0;
  absl::flat_hash_set<StatementKey> compiling_statements_;
  std::uint64_t completion_count_ = 0;
};

/// Runs `work()` in the background and passes its result to `complete` on the shard's thread.
template <typename Work, typename Completion>
void compute_in_background(BackgroundExecutor& background, Work work, Completion complete) {
  auto result = std::make_shared<decltype(work())>();
  background.submit_work(
      [result, work = std::move(work)] { *result = work(); },
      [result, complete = std::move(complete)] { complete(std::move(*result)); });
}

}  // namespace firmdb::shard
