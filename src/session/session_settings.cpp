// The methods of Session that change and apply its settings.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "session/local_times.h"
#include "session/session.h"

namespace firmdb::session {
namespace {

[[noreturn]] void throw_late_setting_error(std::string_view name) {
  throw SqlError(sqlstate::kActiveTransaction,
                 fmt::format("{} must be set before the block's first query", name));
}

void apply_setting(const sql::Statement& statement, Settings& settings) {
  if (statement.kind == sql::StatementKind::kReset) {
    settings.reset_value(statement.name);
  } else if (statement.name != "session characteristics") {
    settings.set_value(statement.name, statement.value);
  } else if (statement.is_read_only || statement.is_read_write) {
    // Every isolation level is satisfied, because all transactions are serializable.
    settings.set_value("default_transaction_read_only", statement.is_read_only ? "on" : "off");
  }
}

}  // namespace

void Session::execute_setting(const sql::Statement& statement, Frontend& frontend) {
  const bool is_transaction_mode = statement.name == "transaction";
  if (!block_ && (statement.is_local || is_transaction_mode)) {
    frontend.send_warning("SET LOCAL and SET TRANSACTION have no effect outside a block");
    return;
  }
  if (is_transaction_mode) {
    set_access_mode(statement);
    return;
  }
  if (block_ && block_->transaction &&
      (statement.name == "deadline" || statement.name == "criticality")) {
    throw_late_setting_error(statement.name);
  }
  apply_setting(statement, settings_);
  if (block_ && !statement.is_local) {
    apply_setting(statement, block_->settings_after_commit);
  }
}

void Session::set_access_mode(const sql::Statement& statement) {
  if (block_->is_read_only ? statement.is_read_write : statement.is_read_only) {
    if (block_->transaction) {
      throw_late_setting_error("READ ONLY or READ WRITE");
    }
    block_->is_read_only = statement.is_read_only;
  }
}

bool Session::is_read_only() const {
  return block_ ? block_->is_read_only : settings_.is_read_only_by_default();
}

void Session::check_writable() const {
  if (is_read_only()) {
    throw SqlError(sqlstate::kReadOnlyTransaction, "a read-only transaction cannot write");
  }
}

std::string Session::get_setting(const std::string& name) const {
  if (name == "transaction_read_only") {
    return is_read_only() ? "on" : "off";
  }
  return settings_.get_value(name);
}

ResultSet Session::execute_with_settings(const sql::Statement& statement, Row parameters,
                                         Frontend& frontend) {
  // The node refuses the writes of other statements.
  const std::string& command = statement.command_tag;
  if (command == "INSERT" || command == "UPDATE" || command == "DELETE") {
    check_writable();
  }
  const absl::TimeZone zone = settings_.get_time_zone();
  // An assignment in a DO block can cast text without naming a type.
  if (zone == absl::UTCTimeZone() || (command != "DO" && !may_have_local_times(statement.text))) {
    return execute_query(statement, std::move(parameters), frontend);
  }
  // The time to compile counts against this statement only.
  const absl::Cleanup reset_time = [this] { reset_description_time(); };
  ResultSet result;
  const auto rewrite_and_execute = [&] {
    const CompiledQuery query = compile_query(statement);
    const absl::Cleanup restore_catalog =
        [this, previous = std::exchange(statement_catalog_, query.catalog)] {
          statement_catalog_ = previous;
        };
    sql::Statement rewritten = statement;
    rewritten.text = add_offsets(statement.text, *query.program, zone);
    result = execute_query(rewritten, parameters, frontend);
  };
  // For a described statement or in a block, the caller repeats it.
  statement_catalog_ || block_ ? rewrite_and_execute()
                               : repeat_after_schema_change(rewrite_and_execute);
  return result;
}

}  // namespace firmdb::session
