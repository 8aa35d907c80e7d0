// The methods of Session that describe a statement, and run it only with the tables and procedures
// that it was described with.
#include <absl/cleanup/cleanup.h>

#include "program/code.h"
#include "program/schema_digest.h"
#include "session/result_columns.h"
#include "session/session.h"
#include "sql/compiler.h"

namespace firmdb::session {
namespace {

using std::chrono::steady_clock;

constexpr int kMaxSchemaAttemptCount = 8;

Duration measure_time_since(steady_clock::time_point start) {
  return std::chrono::floor<Duration>(steady_clock::now() - start);
}

}  // namespace

CatalogPointer Session::get_query_catalog() {
  if (block_ && block_->transaction) {
    return block_->transaction_catalog;
  }
  if (statement_catalog_) {
    return statement_catalog_;
  }
  const auto started_at = steady_clock::now();
  CatalogPointer catalog = catalogs_.get_catalog(get_catalog_timeout());
  description_time_ += measure_time_since(started_at);
  return catalog;
}

std::uint64_t Session::get_schema_digest(const CatalogPointer& catalog) {
  if (digested_catalog_.lock() != catalog) {
    digested_catalog_ = catalog;
    schema_digest_ = program::compute_schema_digest(catalog->source);
  }
  return schema_digest_;
}

Session::CompiledQuery Session::compile_query(const sql::Statement& statement) {
  check_no_pending_definitions();
  CatalogPointer catalog = get_query_catalog();
  const auto started_at = steady_clock::now();
  auto compiled = sql::compile_statement(*catalog, statement.text);
  if (std::holds_alternative<Error>(compiled) && !(block_ && block_->transaction)) {
    catalog = catalogs_.fetch_catalog(get_catalog_timeout());
    compiled = sql::compile_statement(*catalog, statement.text);
  }
  CompiledQuery query{std::move(catalog), get_or_throw(std::move(compiled))};
  description_time_ += measure_time_since(started_at);
  return query;
}

StatementDescription Session::describe_statement(const sql::Statement& statement) {
  if (statement.kind == sql::StatementKind::kShow) {
    return {.columns = {{statement.name, Type::kText}}};
  }
  if (statement.kind != sql::StatementKind::kQuery) {
    return {};
  }
  if (const auto query = translate_catalog_query(statement)) {
    return {query->parameter_types, query->columns};
  }
  CompiledQuery query;
  run_in_block([&] { query = compile_query(statement); });
  StatementDescription description{query.program->parameter_types, query.program->result_columns,
                                   get_schema_digest(query.catalog)};
  for (std::size_t index = 0; index < description.parameter_types.size(); ++index) {
    const program::Parameter& parameter = query.program->code->parameters[index];
    if (program::is_array_type(parameter.type)) {
      description.parameter_types[index] = parameter.type;
    } else if (parameter.is_sum_operand) {
      description.parameter_types[index] = Type::kText;
      description.numeric_parameters.push_back(index);
    }
  }
  return description;
}

void Session::check_description(const sql::Statement& statement, StatementDescription& description,
                                bool accepts_added_columns) {
  if (description.schema_digest == 0 ||
      description.schema_digest == get_schema_digest(get_query_catalog())) {
    return;
  }
  StatementDescription current = describe_statement(statement);
  current.parameter_types.resize(description.parameter_types.size(), Type::kText);
  current.are_parameter_types_final = description.are_parameter_types_final;
  current.are_columns_known = description.are_columns_known;
  const bool accepts_any_columns = accepts_added_columns && !description.are_columns_known;
  if ((!accepts_any_columns && !match_result_columns(description.columns, current.columns)) ||
      (!accepts_added_columns && current.columns.size() != description.columns.size()) ||
      (current.are_parameter_types_final &&
       current.parameter_types != description.parameter_types)) {
    throw_changed_result_error();
  }
  description = std::move(current);
}

void Session::execute_described(const sql::Statement& statement, StatementDescription& description,
                                bool accepts_added_columns,
                                const std::function<Row()>& get_parameters, Frontend& frontend) {
  if (description.schema_digest == 0) {
    execute_statement(statement, get_parameters(), frontend);
    return;
  }
  run_in_block([&] {
    repeat_after_schema_change([&] {
      const absl::Cleanup release_catalog = [this] { statement_catalog_.reset(); };
      statement_catalog_ = get_query_catalog();
      check_description(statement, description, accepts_added_columns);
      dispatch_statement(statement, get_parameters(), frontend);
    });
  });
}

void Session::repeat_after_schema_change(const std::function<void()>& action) {
  const auto started_at = steady_clock::now() - description_time_;
  for (int attempt_count = 1;; ++attempt_count) {
    bool is_refused = false;
    try {
      action();
    } catch (const SqlError& error) {
      // Only a transaction's first statement is refused, and nothing of it has run.
      if (error.status != Status::kRefused || error.reason != Reason::kCatalogChanged ||
          attempt_count == kMaxSchemaAttemptCount) {
        throw;
      }
      is_refused = true;
    }
    if (!is_refused) {
      return;
    }
    if (block_) {
      block_->transaction.reset();
    }
    description_time_ = measure_time_since(started_at);
    catalogs_.fetch_catalog(get_catalog_timeout());
    description_time_ = measure_time_since(started_at);
  }
}

}  // namespace firmdb::session
