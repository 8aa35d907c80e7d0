#include "session/event_scanner.h"

#include <fmt/format.h>

#include "protocol/client_messages.h"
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

void EventScanner::fetch_logs() {
  for (const Row& row : take_rows(BlockingClient(client_).execute_sql(
           "SELECT first_sequence, event_count + evicted_by_age + evicted_by_size "
           "FROM firmdb_event_logs WHERE site = $1 AND name = $2",
           {std::int64_t{site_}, table_.name}, kQueryOptions))) {
    const std::int64_t first_retained = std::get<std::int64_t>(row.at(0));
    const std::int64_t origin = first_retained - (first_retained % protocol::kShardNumberStep) + 1;
    logs_.push_back({origin, origin + std::get<std::int64_t>(row.at(1))});
  }
}

std::vector<Row> EventScanner::fetch_rows() {
  for (std::size_t row_limit = kMaxPageRows;; row_limit /= 4) {
    TransactionResult result = BlockingClient(client_).execute_sql(
        fmt::format("SELECT * FROM {} WHERE site = $1 AND sequence >= $2 AND sequence < $3 "
                    "ORDER BY sequence LIMIT {}",
                    table_.name, row_limit),
        {std::int64_t{site_}, logs_.front().next_sequence, logs_.front().end_sequence},
        kQueryOptions);
    if (result.decision.error.reason != Reason::kLimitExceeded || row_limit == 1) {
      return take_rows(std::move(result));
    }
  }
}

void EventScanner::skip_evicted_events(std::int64_t end_sequence) {
  std::int64_t& next_sequence = logs_.front().next_sequence;
  if (end_sequence > next_sequence) {
    evicted_ = {evicted_.event_count == 0 ? next_sequence : evicted_.first_sequence,
                end_sequence - 1, evicted_.event_count + (end_sequence - next_sequence)};
    next_sequence = end_sequence;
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
  if (logs_.empty()) {
    fetch_logs();
  }
  if (logs_.empty()) {
    return std::nullopt;
  }
  ShardLog& log = logs_.front();
  std::vector<Row> rows = fetch_rows();
  for (const Row& row : rows) {
    skip_evicted_events(std::get<std::int64_t>(row.at(kSequenceColumn)));
    ++log.next_sequence;
  }
  if (rows.empty() || log.next_sequence == log.end_sequence) {
    skip_evicted_events(log.end_sequence);
    report_evicted_events();
    logs_.pop_front();
    site_ += logs_.empty() ? 1 : 0;
  }
  return rows;
}

}  // namespace firmdb::session
