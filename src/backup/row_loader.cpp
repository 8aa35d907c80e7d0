#include "backup/row_loader.h"

#include <fmt/format.h>

#include <thread>

#include "client/row_size.h"
#include "session/parameter_rows.h"
#include "sql/script.h"

namespace firmdb::backup {
namespace {

constexpr std::size_t kMaxConcurrentInserts = 16;
constexpr int kMaxAttempts = 20;
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);

/// The statement ignores existing rows, and does not evaluate CHECK constraints.
std::string format_insert(const std::string& table, std::size_t column_count,
                          std::size_t value_count) {
  return fmt::format("INSERT INTO {} VALUES {} ON CONFLICT ON CONSTRAINT firmdb_restore DO NOTHING",
                     sql::quote_identifier(table),
                     session::format_parameter_rows(value_count / column_count, column_count));
}

bool is_retryable(const Decision& decision) {
  const Reason reason = decision.error.reason;
  return decision.status == Status::kOutcomeUnknown || reason == Reason::kDeadlineMissed ||
         reason == Reason::kOverload || reason == Reason::kSiteUnreachable ||
         reason == Reason::kConflict;
}

}  // namespace

void RowLoader::load_batch(const RowBatch& batch) {
  Row values;
  std::size_t byte_count = 0;
  for (const Row& row : batch.rows) {
    if (row.empty() || row.size() != batch.rows.front().size()) {
      throw std::runtime_error(fmt::format("a row of {} has {} columns", batch.table, row.size()));
    }
    values.insert(values.end(), row.begin(), row.end());
    byte_count += client::get_max_encoded_size(row);
    if (session::is_insert_full(values.size(), byte_count) || &row == &batch.rows.back()) {
      std::string statement = format_insert(batch.table, row.size(), values.size());
      start_statement(std::move(statement), std::exchange(values, {}));
      byte_count = 0;
    }
  }
}

void RowLoader::wait_for_commits() {
  while (!inserts_.empty()) {
    finish_oldest_insert();
  }
}

void RowLoader::start_statement(std::string statement, Row parameters) {
  Insert insert{std::move(statement), std::move(parameters)};
  if (inserts_.size() == kMaxConcurrentInserts) {
    finish_oldest_insert();
  }
  client_.execute_sql(insert.statement, insert.parameters, kRestoreOptions,
                      insert.result.get_callback());
  inserts_.push_back(std::move(insert));
}

void RowLoader::finish_oldest_insert() {
  Insert& insert = inserts_.front();
  Decision decision = insert.result.wait_for_result().decision;
  for (int attempt = 1; attempt < kMaxAttempts && is_retryable(decision); ++attempt) {
    std::this_thread::sleep_for(attempt * kRetryDelay);
    const BlockingClient client(client_);
    decision = client.execute_sql(insert.statement, insert.parameters, kRestoreOptions).decision;
  }
  if (decision.status != Status::kCommitted) {
    throw std::runtime_error(fmt::format("a transaction of the restore failed: {}: {}",
                                         to_string(decision.error.reason), decision.error.message));
  }
  inserts_.pop_front();
}

}  // namespace firmdb::backup
