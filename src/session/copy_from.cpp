#include "session/copy_from.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <deque>
#include <set>
#include <thread>

#include "base/codec.h"
#include "client/row_size.h"
#include "program/added_columns.h"
#include "program/code.h"
#include "program/execution_limits.h"
#include "program/executor.h"
#include "program/value_text.h"
#include "session/parameter_rows.h"
#include "session/sql_error.h"

namespace firmdb::session {
namespace {

constexpr std::size_t kMaxConcurrentBatches = 8;
constexpr std::size_t kPublishRowCount = 4096;
constexpr Duration kOverloadRetryDelay = std::chrono::milliseconds(50);

bool is_shed(const Decision& decision) {
  return decision.status != Status::kOutcomeUnknown && decision.error.reason == Reason::kOverload;
}

/// True for a limit on the size of a transaction. Those of a site and of one row share its reason,
/// but a part of the rows would exceed them too, after the other parts have committed.
bool is_transaction_too_large(const Error& error) {
  constexpr std::array kOtherLimits{"is out of memory for", "row of ", "hold_off_group exceeds",
                                    "are nested more than"};
  return error.reason == Reason::kLimitExceeded &&
         std::ranges::none_of(kOtherLimits, [&](const char* text) {
           return absl::StrContains(error.message, text);
         });
}

template <typename T>
std::vector<T> extract_prefix(std::vector<T>& values, std::size_t count) {
  const auto end = values.begin() + static_cast<std::ptrdiff_t>(count);
  std::vector<T> prefix(std::make_move_iterator(values.begin()), std::make_move_iterator(end));
  values.erase(values.begin(), end);
  return prefix;
}

}  // namespace

/// The batches of insert_in_batches() that were started, and what the finished ones did.
struct CopyLoader::Progress {
  CopyLoader& loader;
  const TransactionOptions& options;
  std::deque<std::pair<Batch, Future<TransactionResult>>> running;
  std::uint64_t committed_row_count = 0;
  std::size_t last_line = 0;
  std::optional<TransactionResult> first_failure;
  std::vector<std::string> failed_ranges;
  std::set<SiteId> skipped_sites;

  void split_oldest_batch() {
    auto& [batch, future] = running.front();
    const std::size_t row_count = batch.lines.size() / 2;
    Batch first_half{extract_prefix(batch.parameters, row_count * loader.columns_.size()),
                     extract_prefix(batch.lines, row_count)};
    Future<TransactionResult> first_future = loader.start_batch(first_half, options);
    future = loader.start_batch(batch, options);
    running.emplace_front(std::move(first_half), std::move(first_future));
  }

  void finish_oldest_batch() {
    auto& [batch, future] = running.front();
    TransactionResult result = future.wait_for_result();
    // The concurrent batches alone overload a site that pauses briefly.
    const auto retry_deadline = std::chrono::steady_clock::now() + options.timeout;
    while (is_shed(result.decision) && !first_failure &&
           std::chrono::steady_clock::now() < retry_deadline) {
      std::this_thread::sleep_for(kOverloadRetryDelay);
      result = loader.start_batch(batch, options).wait_for_result();
    }
    // The table's rules can trigger more children, or write more rows, than one transaction may.
    if (is_transaction_too_large(result.decision.error) && batch.lines.size() > 1 &&
        !first_failure) {
      split_oldest_batch();
      return;
    }
    last_line = batch.lines.back();
    if (result.decision.status == Status::kCommitted) {
      committed_row_count += batch.lines.size();
      const std::vector<SiteId>& sites = result.decision.result.skipped_sites;
      skipped_sites.insert(sites.begin(), sites.end());
    } else {
      failed_ranges.push_back(fmt::format("lines {} to {} ({})", batch.lines.front(),
                                          batch.lines.back(), to_string(result.decision.status)));
      // Only the SQLSTATE of an unknown outcome tells the client that more may have committed.
      if (!first_failure || result.decision.status == Status::kOutcomeUnknown) {
        first_failure = std::move(result);
      }
    }
    running.pop_front();
  }
};

CopyLoader::CopyLoader(Client& client, const program::Table& table, const sql::CopyOptions& options,
                       const RowReader& read_input_row)
    : client_(client), table_(table), columns_(resolve_copy_columns(table, options)) {
  store_rows(read_input_row);
}

CopyLoader::CopyLoader(Client& client, const program::Table& table, const sql::CopyOptions& options,
                       std::string_view data)
    : client_(client), table_(table), columns_(resolve_copy_columns(table, options)) {
  CopyRowReader reader(data, table, options);
  store_rows([&](Row& values) {
    return reader.read_row(values) ? std::optional(reader.get_line_number()) : std::nullopt;
  });
  trailing_data_ = reader.get_trailing_data();
}

void CopyLoader::store_rows(const RowReader& read_input_row) {
  for (std::size_t column = 0; column < table_.columns.size(); ++column) {
    const bool is_omitted = std::ranges::count(columns_, column) == 0;
    base_row_bytes_ += program::kBytesPerColumn +
                       (is_omitted ? table_.code->defaults[column]->constant.text_bytes : 0);
  }
  Row values;
  while (const std::optional<std::size_t> line_number = read_input_row(values)) {
    input_column_count_ = std::max(input_column_count_, values.size());
    if (values.size() < columns_.size()) {
      program::pad_row(table_, values);
    }
    parsed_rows_.write_varint(*line_number);
    encode_to(parsed_rows_, values);
    check_row(values, *line_number);
    ++row_count_;
  }
  unread_rows_ = ByteReader(parsed_rows_.get_view());
}

std::optional<std::size_t> CopyLoader::read_row(Row& values) {
  if (unread_rows_.is_at_end()) {
    return std::nullopt;
  }
  const std::size_t line_number = unread_rows_.read_varint();
  decode_from(unread_rows_, values);
  return line_number;
}

void CopyLoader::check_row(Row& values, std::size_t line_number) const {
  std::size_t byte_count = base_row_bytes_;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const program::ColumnIndex column = columns_[index];
    if (const auto* text = std::get_if<std::string>(&values[index])) {
      byte_count += text->size();
    }
    if (table_.columns[column].is_not_null && std::holds_alternative<Null>(values[index])) {
      throw_copy_error(line_number,
                       fmt::format("column \"{}\" must not be NULL", table_.columns[column].name));
    }
    const auto* site = std::get_if<std::int64_t>(&values[index]);
    if (column == table_.site_column && site != nullptr &&
        (*site < 0 || *site >= client_.get_site_count())) {
      throw_copy_error(line_number, fmt::format("site {} is outside 0 to {}", *site,
                                                client_.get_site_count() - 1));
    }
  }
  if (has_all_columns()) {
    Row row = to_table_order(values);
    if (const auto error = program::validate_row(table_, row)) {
      throw_copy_error(line_number, error->message);
    }
  } else if (byte_count > program::kMaxRowBytes) {
    throw_copy_error(line_number, fmt::format("the row has {} bytes; the limit is {}", byte_count,
                                              program::kMaxRowBytes));
  }
}

bool CopyLoader::has_all_columns() const { return columns_.size() == table_.columns.size(); }

Row CopyLoader::to_table_order(Row& values) const {
  Row row(values.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    row[columns_[index]] = std::move(values[index]);
  }
  return row;
}

std::optional<CopyLoader::Batch> CopyLoader::read_batch(bool is_single_statement) {
  Batch batch;
  Row values;
  std::size_t byte_count = 0;
  while (!unread_rows_.is_at_end() &&
         (is_single_statement ? batch.lines.size() <= program::kMaxShardWrittenRows
                              : !is_insert_full(batch.parameters.size(), byte_count))) {
    batch.lines.push_back(read_row(values).value());
    byte_count += client::get_max_encoded_size(values);
    std::ranges::move(values, std::back_inserter(batch.parameters));
  }
  return !batch.lines.empty() ? std::optional(std::move(batch)) : std::nullopt;
}

const std::string& CopyLoader::get_insert_statement(std::size_t row_count) {
  if (std::exchange(statement_row_count_, row_count) == row_count) {
    return statement_;
  }
  std::vector<std::string> names;
  names.reserve(columns_.size());
  for (const program::ColumnIndex column : columns_) {
    names.push_back(sql::quote_identifier(table_.columns[column].name));
  }
  statement_ = fmt::format("INSERT INTO {} ({}) VALUES {}", sql::quote_identifier(table_.name),
                           fmt::join(names, ","), format_parameter_rows(row_count, names.size()));
  return statement_;
}

std::uint64_t CopyLoader::insert_in_transaction(Transaction& transaction) {
  std::uint64_t row_count = 0;
  // Rules fire at the end of each statement, so they must not see a part of the rows.
  while (auto batch = read_batch(true)) {
    const auto result = transaction.execute_statement(get_insert_statement(batch->lines.size()),
                                                      std::move(batch->parameters));
    if (std::holds_alternative<Error>(result)) {
      throw SqlError(transaction.get_id(), transaction.rollback())
          .with_detail(
              fmt::format("COPY lines {} to {}", batch->lines.front(), batch->lines.back()));
    }
    row_count += batch->lines.size();
  }
  return row_count;
}

Future<TransactionResult> CopyLoader::start_batch(const Batch& batch,
                                                  const TransactionOptions& options) {
  Future<TransactionResult> future;
  client_.execute_sql(get_insert_statement(batch.lines.size()), batch.parameters, options,
                      future.get_callback());
  return future;
}

std::uint64_t CopyLoader::insert_in_batches(const TransactionOptions& options, Frontend* frontend) {
  Progress progress{*this, options};
  const bool fits_transaction = row_count_ <= program::kMaxShardWrittenRows &&
                                parsed_rows_.get_view().size() <= program::kMaxShardWrittenBytes;
  for (auto batch = read_batch(fits_transaction); batch && !progress.first_failure;
       batch = read_batch()) {
    Future<TransactionResult> future = start_batch(*batch, options);
    progress.running.emplace_back(std::move(*batch), std::move(future));
    while (progress.running.size() >= kMaxConcurrentBatches) {
      progress.finish_oldest_batch();
    }
  }
  while (!progress.running.empty()) {
    progress.finish_oldest_batch();
  }
  if (const std::set<SiteId>& sites = progress.skipped_sites;
      frontend != nullptr && !sites.empty()) {
    frontend->send_warning(format_skipped_sites({.skipped_sites = {sites.begin(), sites.end()}}));
  }
  if (progress.first_failure) {
    throw SqlError(progress.first_failure->id, progress.first_failure->decision)
        .with_detail(fmt::format("COPY committed {} rows: those up to line {}, except {}",
                                 progress.committed_row_count, progress.last_line,
                                 fmt::join(progress.failed_ranges, ", ")));
  }
  return progress.committed_row_count;
}

void CopyLoader::publish_rows(const program::Catalog& catalog, ReadingPublisher& publisher) {
  if (!has_all_columns()) {
    while (const auto batch = read_batch()) {
      auto evaluated = sql::evaluate_insert_rows(catalog, get_insert_statement(batch->lines.size()),
                                                 batch->parameters, client_.get_site_time());
      publisher.publish_rows(get_or_throw(std::move(evaluated)).rows, batch->lines);
    }
    return;
  }
  std::vector<Row> rows;
  std::vector<std::size_t> lines;
  for (Row values; !unread_rows_.is_at_end();) {
    lines.push_back(read_row(values).value());
    rows.push_back(to_table_order(values));
    // A site that has not heard of an added column cannot store a row that has it.
    rows.back().resize(input_column_count_);
    if (rows.size() == kPublishRowCount || unread_rows_.is_at_end()) {
      publisher.publish_rows(std::exchange(rows, {}), std::exchange(lines, {}));
    }
  }
}

}  // namespace firmdb::session
