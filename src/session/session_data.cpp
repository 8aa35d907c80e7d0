// The methods of Session that read and write rows.
#include <numeric>

#include "program/value_text.h"
#include "session/copy_from.h"
#include "session/copy_to.h"
#include "session/session.h"

namespace firmdb::session {

ResultSet Session::execute_query(const sql::Statement& statement, Row parameters,
                                 Frontend& frontend) {
  check_no_pending_definitions();
  if (!statement.insert_table.empty() &&
      catalogs_.get_table(statement.insert_table, get_catalog_timeout())->kind ==
          program::TableKind::kReading) {
    for (const bool is_retry : {false, true}) {
      const CatalogPointer catalog = is_retry ? catalogs_.fetch_catalog(get_catalog_timeout())
                                              : catalogs_.get_catalog(get_catalog_timeout());
      Result<sql::InsertRows> evaluated =
          sql::evaluate_insert_rows(*catalog, statement.text, parameters, client_.get_site_time());
      if (!is_retry && std::holds_alternative<Error>(evaluated) &&
          catalogs_.fetch_catalog_if_reachable(get_catalog_timeout()) != catalog) {
        continue;
      }
      sql::InsertRows insert = get_or_throw(std::move(evaluated));
      std::vector<std::size_t> row_numbers(insert.rows.size());
      std::iota(row_numbers.begin(), row_numbers.end(), 1);
      ReadingPublisher publisher(client_, *insert.table);
      publisher.publish_rows(std::move(insert.rows), row_numbers);
      if (is_retry || !publisher.is_table_replaced()) {
        return {.affected_row_count = finish_publishing(publisher, "rows", frontend)};
      }
    }
  }
  if (block_ && statement.command_tag == "EXPLAIN") {
    return explain_outside_block(statement, std::move(parameters));
  }
  if (block_) {
    Transaction& transaction = get_transaction();
    Result<ResultSet> result = transaction.execute_statement(statement.text, std::move(parameters));
    if (std::holds_alternative<Error>(result)) {
      throw SqlError(transaction.get_id(), transaction.rollback());
    }
    return std::get<ResultSet>(std::move(result));
  }
  TransactionOptions options = make_transaction_options(kDefaultStatementDeadline);
  options.is_read_only = statement.is_read_only || is_read_only();
  options.schema_digest = statement_catalog_ ? get_schema_digest(statement_catalog_) : 0;
  TransactionResult result =
      BlockingClient(client_).execute_sql(statement.text, std::move(parameters), options);
  // A success without its late rows would look as if no row had matched.
  if (result.decision.status != Status::kCommitted ||
      result.decision.error.reason == Reason::kResultUnavailable) {
    throw SqlError(result.id, result.decision);
  }
  warn_of_failed_sensors(result.decision, frontend);
  return std::move(result.decision.result);
}

void Session::warn_of_failed_sensors(const Decision& decision, Frontend& frontend) {
  const auto first = std::ranges::find_if(decision.readings, &ReadingUse::is_last_known);
  if (first != decision.readings.end()) {
    frontend.send_warning(fmt::format(
        "last_known() has used {} failed sensor(s), such as {}{}, sampled at {}",
        std::ranges::count_if(decision.readings, &ReadingUse::is_last_known), first->table,
        program::format_row(first->key), program::format_value(first->sampled_at)));
  }
}

std::uint64_t Session::execute_copy(sql::CopyOptions options, Frontend& frontend) {
  options.time_zone = settings_.get_time_zone();
  check_no_pending_definitions();
  // A site rejects the readings of a replaced table, so they need not wait for the home site.
  const auto is_reading_table = [&](const CatalogPointer& catalog) {
    const program::Table* table = catalog->find_table(options.table);
    return table != nullptr && table->kind == program::TableKind::kReading;
  };
  CatalogPointer catalog =
      options.is_from ? catalogs_.fetch_catalog_if_reachable(get_catalog_timeout()) : nullptr;
  if (!catalog || !is_reading_table(catalog)) {
    catalog = catalogs_.fetch_catalog(get_catalog_timeout());
  }
  // The rows of a reading table are evaluated with `catalog`, so the two must be of one version.
  std::shared_ptr<const program::Table> table(catalog, catalog->find_table(options.table));
  if (const program::Table* owner = catalog->find_history_table(options.table)) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   fmt::format("relation \"{}\" is the history of {}, and only SELECT can use it",
                               options.table, owner->name));
  }
  if (!table) {
    throw make_undefined_table_error(options.table);
  }
  if (options.is_from && table->kind != program::TableKind::kReading && block_ &&
      block_->transaction) {
    // The block's INSERT does not see the columns that were added since it started.
    if (const program::Table* known = block_->transaction_catalog->find_table(options.table)) {
      table = {block_->transaction_catalog, known};
    }
  }
  if (!options.is_from) {
    if (block_ && block_->transaction) {
      frontend.send_warning("COPY TO reads committed rows at its own snapshot, outside the block");
    }
    return export_table(client_, *table, options, frontend);
  }
  check_writable();
  const std::vector<ResultColumn> columns = describe_copy_columns(*table, options);
  CopyLoader loader =
      options.is_binary
          ? CopyLoader(
                client_, *table, options,
                frontend.read_binary_copy_data(columns, count_required_fields(*table, options)))
          : CopyLoader(client_, *table, options, frontend.read_copy_data(columns.size()));
  frontend.unread_copy_data(loader.get_trailing_data());
  if (table->kind != program::TableKind::kReading) {
    return block_ ? loader.insert_in_transaction(get_transaction())
                  : loader.insert_in_batches(settings_.make_options(kDefaultStatementDeadline),
                                             &frontend);
  }
  ReadingPublisher publisher(client_, *table);
  loader.publish_rows(*catalog, publisher);
  return finish_publishing(publisher, "lines", frontend);
}

std::uint64_t Session::finish_publishing(const ReadingPublisher& publisher, std::string_view unit,
                                         Frontend& frontend) {
  if (block_) {
    block_->published_row_count += publisher.get_accepted_count();
  }
  publisher.report_result(unit, frontend);
  return publisher.get_accepted_count();
}

}  // namespace firmdb::session
