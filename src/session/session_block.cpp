// The methods of Session for transaction blocks and DDL.
#include <fmt/format.h>

#include "base/assert.h"
#include "client/definitions.h"
#include "session/local_times.h"
#include "session/session.h"
#include "sql/compiler.h"

namespace firmdb::session {
namespace {

[[noreturn]] void throw_mixed_block_error() {
  throw SqlError(sqlstate::kActiveTransaction,
                 "a transaction block cannot contain both DDL and queries; COMMIT between them");
}

bool needs_implicit_block(std::span<const sql::Statement> statements) {
  using enum sql::StatementKind;
  return statements.size() > 1 && std::ranges::none_of(statements, [](const auto& statement) {
           return statement.kind == kDefinition || statement.kind == kBegin ||
                  statement.kind == kCommit || statement.kind == kRollback;
         });
}

}  // namespace

BlockState Session::get_block_state() const {
  if (!block_) {
    return BlockState::kIdle;
  }
  return block_->is_failed ? BlockState::kFailed : BlockState::kOpen;
}

void Session::begin_block() {
  FIRMDB_ASSERT(!block_);
  block_ = std::make_unique<Block>();
  block_->settings_after_commit = block_->settings_after_rollback = settings_;
  block_->is_read_only = settings_.is_read_only_by_default();
}

void Session::commit_block(Frontend& frontend) {
  FIRMDB_ASSERT(get_block_state() == BlockState::kOpen);
  const std::unique_ptr<Block> block = std::move(block_);
  settings_ = block->settings_after_rollback;
  if (auto& transaction = block->transaction) {
    const Decision& decision = transaction->commit();
    if (decision.status != Status::kCommitted) {
      throw SqlError(transaction->get_id(), decision);
    }
    if (!decision.error.message.empty()) {
      frontend.send_warning(decision.error.message);
    }
    warn_of_failed_sensors(decision, frontend);
    if (!std::ranges::includes(block->skipped_sites, decision.result.skipped_sites)) {
      frontend.send_warning(format_skipped_sites(decision.result));
    }
  } else if (block->catalog) {
    apply_definitions(block->definitions, frontend);
  }
  settings_ = block->settings_after_commit;
}

void Session::rollback_block(Frontend& frontend) {
  FIRMDB_ASSERT(block_);
  fail_block();
  const std::unique_ptr<Block> block = std::move(block_);
  settings_ = block->settings_after_rollback;
  if (block->published_row_count > 0) {
    frontend.send_warning(fmt::format("{} readings of this block were published and remain so",
                                      block->published_row_count));
  }
}

void Session::begin_implicit_block() {
  begin_block();
  block_->is_implicit = true;
}

void Session::end_implicit_block(Frontend& frontend) {
  if (is_in_implicit_block()) {
    block_->is_failed ? rollback_block(frontend) : commit_block(frontend);
  }
}

void Session::execute_as_one_query(std::string_view script,
                                   std::span<const sql::Statement> statements, Frontend& frontend) {
  if (!block_ && needs_implicit_block(statements)) {
    begin_implicit_block();
  }
  try {
    execute_script(script, statements, frontend);
  } catch (const SqlError&) {
    fail_block();
    end_implicit_block(frontend);
    throw;
  }
  end_implicit_block(frontend);
}

void Session::fail_block() {
  if (block_) {
    block_->is_failed = true;
    if (block_->transaction) {
      block_->transaction->rollback();
    }
  }
}

void Session::execute_block_end(sql::StatementKind kind, Frontend& frontend) {
  const bool is_commit =
      kind == sql::StatementKind::kCommit && get_block_state() != BlockState::kFailed;
  if (!block_) {
    frontend.send_warning("no transaction block is open");
  } else if (is_commit) {
    commit_block(frontend);
  } else {
    const bool is_failure_hidden = block_->has_refused_rollback_to;
    rollback_block(frontend);
    if (is_failure_hidden && kind == sql::StatementKind::kCommit) {
      throw SqlError(sqlstate::kTransactionRollback,
                     "the whole block was rolled back, because ROLLBACK TO is not supported");
    }
  }
  frontend.send_result(is_commit ? "COMMIT" : "ROLLBACK", {});
}

Transaction& Session::get_transaction() {
  FIRMDB_ASSERT(block_);
  check_no_pending_definitions();
  if (!block_->transaction) {
    block_->transaction_catalog = get_query_catalog();
    TransactionOptions options = make_transaction_options(kDefaultBlockDeadline);
    options.is_read_only = block_->is_read_only;
    options.schema_digest = get_schema_digest(block_->transaction_catalog);
    block_->deadline =
        options.start_time.value_or(std::chrono::steady_clock::now()) + options.timeout;
    block_->transaction.emplace(client_, options);
  }
  return *block_->transaction;
}

void Session::check_no_pending_definitions() const {
  if (block_ && block_->catalog) {
    throw_mixed_block_error();
  }
}

void Session::execute_definitions(std::string_view script, Frontend& frontend) {
  check_writable();
  if (settings_.get_time_zone() != absl::UTCTimeZone()) {
    check_no_local_times(script);
  }
  if (!block_) {
    apply_definitions(script, frontend);
    return;
  }
  if (block_->transaction) {
    throw_mixed_block_error();
  }
  if (block_->definitions.size() + script.size() > client::kMaxScriptBytes) {
    throw SqlError(sqlstate::kLimitExceeded,
                   fmt::format("the block's DDL exceeds {} bytes", client::kMaxScriptBytes));
  }
  const CatalogPointer base = block_->catalog ? block_->catalog : catalogs_.fetch_catalog();
  auto applied = sql::apply_definitions(*base, script);
  // Existing rules are slow to load, and only a statement that names one fails without them.
  if (std::holds_alternative<Error>(applied) && !std::exchange(block_->has_all_rules, true)) {
    const CatalogPointer complete =
        get_or_throw(sql::compile_catalog(catalogs_.fetch_definitions()));
    applied = sql::apply_definitions(
        *get_or_throw(sql::apply_definitions(*complete, block_->definitions)), script);
  }
  block_->catalog = get_or_throw(std::move(applied));
  // The newline ends a trailing comment.
  block_->definitions.append(script).append("\n;\n");
}

void Session::apply_definitions(std::string_view script, Frontend& frontend) {
  const DefinitionResult result =
      get_or_throw(BlockingClient(client_).apply_definitions(std::string(script)));
  for (const std::string& warning : result.warnings) {
    frontend.send_warning(warning);
  }
}

}  // namespace firmdb::session
