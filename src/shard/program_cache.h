// Compiles the replicated catalog outside the shard's thread. Every replica keeps its catalog
// compiled, so a new leader can serve at once.
#pragma once

#include "shard/catalog_compiler.h"
#include "shard/statement_cache.h"
#include "state/catalog_log.h"

namespace firmdb::shard {

class ProgramCache {
 public:
  ProgramCache(BackgroundExecutor& background, CatalogCompiler compiler, const Instant& now)
      : background_(background), compiler_(compiler), now_(now), statements_(background, now) {}

  /// Starts to compile the new changes in `log`, unless a compilation is running.
  void compile_catalog(const state::CatalogLog& log);

  [[nodiscard]] CatalogCompiler get_compiler() const { return compiler_; }
  [[nodiscard]] const txn::CatalogCache& get_catalogs() const { return catalogs_; }
  StatementCache& get_statements() { return statements_; }
  /// Grows with each finished compilation.
  [[nodiscard]] std::uint64_t get_completion_count() const {
    return completion_count_ + statements_.get_completion_count();
  }
  /// How long the running compilation of the catalog has taken; 0 if there is none.
  [[nodiscard]] Duration get_compilation_time() const {
    return now_.monotonic - compiling_since_.value_or(now_.monotonic);
  }
  /// Set if this release cannot compile the latest catalog.
  [[nodiscard]] const std::optional<Error>& get_catalog_error() const { return catalog_error_; }

 private:
  BackgroundExecutor& background_;
  CatalogCompiler compiler_;
  const Instant& now_;
  txn::CatalogCache catalogs_;
  StatementCache statements_;
  std::optional<program::CatalogVersion> submitted_version_;
  /// The end of the changes that the latest of `catalogs_` has.
  std::optional<state::CatalogPosition> compiled_end_;
  std::optional<MonotonicTime> compiling_since_;
  std::optional<Error> catalog_error_;
  std::uint64_t completion_count_ = 0;
};

}  // namespace firmdb::shard
