#include "session/event_scanner.h"

#include <fmt/format.h>

#include "session/sql_error.h"

namespace firmdb::session {
namespace {

constexpr std::size_t kSequenceColumn = 1;
constexpr std::size_t kMaxPageRows = 1024;
constexpr TransactionOptions kQueryOptions{.timeout = std::chrono::seconds(10),
                                           .is_read_only = true};

std::vector<Row> take_rows(TransactionResult&& result) {
  if (result.decision.status != Status::kCommitted) {
    throw SqlError(result.id, result.decision);
  }
  return std::move(result.decision.result.rows);
}

}  // namespace

std::optional<std::int64_t> EventScanner::fetch_end_sequence() {
  const std::vector<Row> rows = take_rows(BlockingClient(client_).execute_sql(
      "SELECT 1 + event_count + evicted_by_age + evicted_by_size FROM firmdb_event_logs "
      "WHERE site = $1 AND name = $2",
      {std::int64_t{site_}, table_.name}, kQueryOptions));
  return rows.empty() ? std::nullopt : std::optional(std::get<std::int64_t>(rows[0].at(0)));
}

std::vector<Row> EventScanner::fetch_rows() {
  for (std::size_t row_limit = kMaxPageRows;; row_limit /= 4) {
    TransactionResult result = BlockingClient(client_).execute_sql(
        fmt::format("SELECT * FROM {} WHERE site = $1 AND sequence >= $2 AND sequence < $3 "
                    "ORDER BY sequence LIMIT {}",
                    table_.name, row_limit),
        {std::int64_t{site_}, next_sequence_, *end_sequence_}, kQueryOptions);
    if (result.decision.error.reason != Reason::kLimitExceeded || row_limit == 1) {
      return take_rows(std::move(result));
    }
  }
}

void EventScanner::skip_evicted_events(std::int64_t end_sequence) {
  if (end_sequence > next_sequence_) {
    evicted_ = {evicted_.event_count == 0 ? next_sequence_ : evicted_.first_sequence,
                end_sequence - 1, evicted_.event_count + (end_sequence - next_sequence_)};
    next_sequence_ = end_sequence;
  }
}

void EventScanner::report_evicted_events() {
  const auto [first, last, event_count] = std::exchange(evicted_, {});
  if (event_count > 0) {
    frontend_.send_warning(fmt::format(
        "site {} has evicted {}sequence {} to {} of {}", site_,
        event_count == last - first + 1 ? "" : fmt::format("{} events within ", event_count), first,
        last, table_.name));
  }
}

std::optional<std::vector<Row>> EventScanner::read_page() {
  if (!end_sequence_) {
    end_sequence_ = fetch_end_sequence();
  }
  if (!end_sequence_) {
    return std::nullopt;
  }
  std::vector<Row> rows = fetch_rows();
  for (const Row& row : rows) {
    skip_evicted_events(std::get<std::int64_t>(row.at(kSequenceColumn)));
    ++next_sequence_;
  }
  if (rows.empty() || next_sequence_ == *end_sequence_) {
    skip_evicted_events(*end_sequence_);
    report_evicted_events();
    ++site_;
    next_sequence_ = 1;
    end_sequence_.reset();
  }
  return rows;
}

}  // namespace firmdb::session
