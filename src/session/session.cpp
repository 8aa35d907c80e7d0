// Statement dispatch. The files session_*.cpp have the other methods.
#include "session/session.h"

#include <fmt/format.h>

#include "client/definitions.h"

namespace firmdb::session {
namespace {

using sql::StatementKind;

SqlError make_unsupported_error() {
  SqlError error(sqlstate::kFeatureNotSupported, "this kind of statement is not supported");
  error.position = 1;
  return error;
}

/// A session has no cursors or listeners to release. A savepoint needs no state, because ROLLBACK
/// TO is an error that fails the whole block.
bool has_no_effect(const std::string& command, BlockState state) {
  return command == "CLOSE CURSOR ALL" || command == "UNLISTEN" ||
         (state == BlockState::kOpen && (command == "SAVEPOINT" || command == "RELEASE"));
}

std::string format_query_tag(const std::string& command, const ResultSet& result) {
  if (command == "SELECT") {
    return fmt::format("SELECT {}", result.rows.size());
  }
  if (command == "INSERT") {
    return fmt::format("INSERT 0 {}", result.affected_row_count);
  }
  if (command == "UPDATE" || command == "DELETE") {
    return fmt::format("{} {}", command, result.affected_row_count);
  }
  return command;
}

/// The size of the text from the start of `first` to the end of `last`.
std::size_t get_text_bytes(const sql::Statement& first, const sql::Statement& last) {
  return last.offset + last.text.size() - first.offset;
}

/// Returns the leading `statements` that form one part. Only a statement on a rule starts a part,
/// because a procedure may call a later one.
std::span<const sql::Statement> find_first_part(std::span<const sql::Statement> statements) {
  return {statements.begin(),
          std::find_if(statements.begin() + 1, statements.end(), [&](const sql::Statement& next) {
            return get_text_bytes(statements.front(), next) > client::kScriptPartBytes &&
                   (next.command_tag.ends_with(" RULE") || next.command_tag == "ALTER TABLE");
          })};
}

}  // namespace

void Session::run_in_block(const std::function<void()>& action) {
  if (get_block_state() == BlockState::kFailed) {
    throw SqlError(sqlstate::kFailedTransaction,
                   "the transaction has aborted; statements are rejected until ROLLBACK");
  }
  try {
    action();
  } catch (const SqlError&) {
    fail_block();
    throw;
  }
}

void Session::execute_script(std::string_view script, std::span<const sql::Statement> statements,
                             Frontend& frontend) {
  const auto is_definition = [](const sql::Statement& statement) {
    return statement.kind == StatementKind::kDefinition;
  };
  std::size_t offset = 0;
  try {
    for (auto next = statements.begin(); next != statements.end();) {
      offset = next->offset;
      const auto end = std::find_if_not(next, statements.end(), is_definition);
      if (end == next) {
        execute_statement(*next++, {}, frontend);
        continue;
      }
      const bool is_split = !block_ && get_text_bytes(*next, end[-1]) > client::kMaxScriptBytes;
      if (is_split) {
        frontend.send_warning(
            "the definitions exceed 1 MiB, so they are applied in parts; an error leaves the "
            "earlier parts applied");
      }
      while (next != end) {
        offset = next->offset;
        const auto part = is_split ? find_first_part({next, end}) : std::span(next, end);
        const std::string_view text = script.substr(offset, get_text_bytes(*next, part.back()));
        run_in_block([&] { execute_definitions(text, frontend); });
        for (const sql::Statement& statement : part) {
          frontend.send_result(statement.command_tag, {});
        }
        next += std::ssize(part);
      }
    }
  } catch (SqlError& error) {
    error.set_statement_offset(offset);
    throw;
  }
}

void Session::execute_statement(const sql::Statement& statement, Row parameters,
                                Frontend& frontend) {
  if (statement.kind == StatementKind::kCommit || statement.kind == StatementKind::kRollback) {
    execute_block_end(statement.kind, frontend);
  } else if (statement.kind == StatementKind::kQuery && block_ && !block_->transaction) {
    run_in_block([&] {
      repeat_after_schema_change([&] { dispatch_statement(statement, parameters, frontend); });
    });
  } else {
    if (block_ && statement.command_tag == "ROLLBACK TO") {
      block_->has_refused_rollback_to = true;
    }
    run_in_block([&] { dispatch_statement(statement, std::move(parameters), frontend); });
  }
}

void Session::dispatch_statement(const sql::Statement& statement, Row parameters,
                                 Frontend& frontend) {
  std::string tag = statement.command_tag;
  ResultSet result;
  switch (statement.kind) {
    case StatementKind::kDefinition:
      execute_definitions(statement.text, frontend);
      break;
    case StatementKind::kQuery:
      if (const auto query = translate_catalog_query(statement)) {
        result = pg_catalog_.execute_query(get_visible_catalog(*query), *query, parameters);
      } else {
        result = execute_with_settings(statement, std::move(parameters), frontend);
      }
      if (!result.skipped_sites.empty()) {
        frontend.send_warning(format_skipped_sites(result));
        if (block_) {
          block_->skipped_sites = result.skipped_sites;
        }
      }
      tag = format_query_tag(tag, result);
      break;
    case StatementKind::kCopy:
      result.affected_row_count = execute_copy(statement.copy, frontend);
      tag = fmt::format("COPY {}", result.affected_row_count);
      break;
    case StatementKind::kBegin:
      if (!block_) {
        begin_block();
      } else if (!std::exchange(block_->is_implicit, false)) {
        frontend.send_warning("a transaction block is already open");
      }
      set_access_mode(statement);
      break;
    case StatementKind::kSet:
    case StatementKind::kReset:
      execute_setting(statement, frontend);
      break;
    case StatementKind::kShow:
      result = {describe_statement(statement).columns, {{get_setting(statement.name)}}};
      break;
    default:
      if (frontend.execute_own_statement(statement)) {
        return;
      }
      if (!has_no_effect(statement.command_tag, get_block_state())) {
        throw make_unsupported_error();
      }
  }
  frontend.send_result(std::move(tag), std::move(result));
}

CatalogPointer Session::get_visible_catalog(const PgCatalogQuery& query) {
  // A pool's reset query must succeed without the cluster.
  static const auto empty_catalog = std::make_shared<const program::Catalog>();
  if (query.sqlite_text.find(" FROM ") == std::string::npos) {
    return empty_catalog;
  }
  return block_ && block_->catalog ? block_->catalog
                                   : catalogs_.fetch_catalog(get_catalog_timeout());
}

TransactionOptions Session::make_transaction_options(Duration default_deadline) {
  TransactionOptions options = settings_.make_options(default_deadline);
  // The user's deadline includes the time from and to the front end: journal/late-locks.md.
  constexpr Duration kMaxTransitAllowance = std::chrono::milliseconds(2);
  options.timeout -= std::min(options.timeout / 20, kMaxTransitAllowance);
  options.timeout -= std::exchange(description_time_, {});
  return options;
}

CatalogCache::Timeout Session::get_catalog_timeout() const {
  if (block_ && block_->transaction) {
    const auto time_left = block_->deadline - std::chrono::steady_clock::now();
    return std::max(std::chrono::floor<Duration>(time_left), Duration());
  }
  const CatalogCache::Timeout timeout = settings_.get_deadline();
  return timeout ? std::max(*timeout - description_time_, Duration()) : timeout;
}

}  // namespace firmdb::session
