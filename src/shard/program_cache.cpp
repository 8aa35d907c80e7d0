#include "shard/program_cache.h"

namespace firmdb::shard {
namespace {

constexpr std::size_t kMaxCompilingStatements = 4;
constexpr std::size_t kMaxCachedStatements = 1024;
constexpr std::size_t kMaxCachedStatementBytes = std::size_t{1} << 20U;

}  // namespace

void ProgramCache::compile_catalog(const std::shared_ptr<const state::CatalogRecord>& record) {
  if (is_compiling_catalog_ || submitted_version_ >= record->source.version) {
    return;
  }
  is_compiling_catalog_ = true;
  submitted_version_ = record->source.version;
  compute_in_background(
      background_,
      [record, compiler = compiler_] { return compiler.compile_catalog(record->source); },
      [this](sql::Compiled<program::Catalog> result) {
        is_compiling_catalog_ = false;
        ++completion_count_;
        if (auto* error = std::get_if<Error>(&result)) {
          catalog_error_ = std::move(*error);
        } else {
          catalog_error_.reset();
          catalogs_.add_catalog(std::get<txn::CatalogPointer>(std::move(result)));
        }
      });
}

const sql::Compiled<program::Program>* ProgramCache::find_statement(
    const txn::CatalogPointer& catalog, const std::string& text) {
  const StatementKey key(catalog->source.version, text);
  if (const auto found = statements_.find(key); found != statements_.end()) {
    return &found->second;
  }
  if (compiling_statements_.size() >= kMaxCompilingStatements ||
      !compiling_statements_.insert(key).second) {
    return nullptr;
  }
  compute_in_background(
      background_, [catalog, text] { return sql::compile_statement(*catalog, text); },
      [this, key](sql::Compiled<program::Program>&& result) {
        // The newest entries stay, so that the requests that wait for them find them.
        while (statement_order_.size() > kMaxCompilingStatements &&
               (statement_order_.size() >= kMaxCachedStatements ||
                statement_bytes_ > kMaxCachedStatementBytes)) {
          statement_bytes_ -= statement_order_.front().second.size();
          statements_.erase(statement_order_.front());
          statement_order_.pop_front();
        }
        compiling_statements_.erase(key);
        statements_.emplace(key, std::move(result));
        statement_order_.push_back(key);
        statement_bytes_ += key.second.size();
        ++completion_count_;
      });
  return nullptr;
}

}  // namespace firmdb::shard
