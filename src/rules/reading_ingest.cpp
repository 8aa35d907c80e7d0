#include "rules/reading_ingest.h"

#include <fmt/format.h>

namespace firmdb::rules {
namespace {

using site::Counter;

/// Well above the backlog at which transactions stop, which reserves the rest for ingest.
constexpr std::size_t kMaxIngestBacklogBytes = std::size_t{12} << 20U;

}  // namespace

std::optional<Error> ReadingIngest::check_row(const program::Table& table, Row& row) const {
  if (std::optional<Error> error = validate_row(table, row)) {
    return error;
  }
  if (const auto site = std::get<std::int64_t>(row[table.site_column]);
      site != context_.get_site()) {
    return Error{Reason::kInvalidRequest, fmt::format("a reading of site {} was sent to site {}",
                                                      site, context_.get_site())};
  }
  // The sensor's clock and the site's may each be off by max_clock_error.
  const Duration lead = std::get<WallTime>(row[table.time_column]) - context_.node.now.wall;
  if (lead > 2 * context_.node.options.max_clock_error) {
    return Error{Reason::kDataError,
                 fmt::format("{} is {} us in the future, more than 2 x max_clock_error",
                             table.columns[table.time_column].name, lead.count())};
  }
  return std::nullopt;
}

void ReadingIngest::ingest_rows(const program::Catalog& catalog, const program::Table& table,
                                std::vector<Row>& rows, protocol::PublishReply& reply) {
  valid_rows_.clear();
  keys_.clear();
  for (Row& row : rows) {
    if (std::optional<Error> error = check_row(table, row)) {
      if (reply.rejected_count++ == 0) {
        reply.error = std::move(error);
      }
    } else {
      valid_rows_.push_back(&row);
      keys_.push_back(make_row_key(table, row));
    }
  }
  context_.state.rows.prefetch_rows(keys_);
  for (std::size_t index = 0; index < keys_.size(); ++index) {
    // Checked for each row, because its firings can be far larger than the request.
    if (context_.log.get_unapplied_bytes() > kMaxIngestBacklogBytes) {
      reply.rejected_count += static_cast<std::uint32_t>(keys_.size() - index);
      reply.error = {Reason::kOverload, "the site's log is backlogged"};
      break;
    }
    const bool is_accepted = ingest_row(catalog, table, keys_[index], *valid_rows_[index]);
    ++(is_accepted ? reply.accepted_count : reply.ignored_count);
  }
  context_.node.metrics.increment(Counter::kReadingsAccepted, reply.accepted_count);
  context_.node.metrics.increment(Counter::kReadingsIgnored, reply.ignored_count);
  context_.node.metrics.increment(Counter::kReadingsRejected, reply.rejected_count);
}

bool ReadingIngest::ingest_row(const program::Catalog& catalog, const program::Table& table,
                               const program::Key& key, const Row& row) {
  const WallTime sampled_at = std::get<WallTime>(row[table.time_column]);
  const WallTime expires_at = sampled_at + table.valid_for;
  if (expires_at <= context_.node.now.wall) {
    return false;
  }

  state::RowEntry& entry = context_.state.rows.find_or_insert_row(key);
  if (entry.expires_at >= expires_at) {
    return false;
  }
  // Invariant: a logged reading has had its rules evaluated, because a retransmission is ignored.
  const Timestamp version = context_.log.assign_timestamp();
  const site::LogWriter::AtomicGroup group(context_.log);
  const state::ReadingRecord record{key, encode_temporary(row, context_.scratch), version,
                                    expires_at};
  context_.state.rows.add_unlogged_reading(entry, record);
  context_.log.append_record(record);
  const bool may_have_episodes = episodes_.handle_event(
      {catalog, table, program::RuleEvent::kReading, key, row, sampled_at, version},
      entry.episode_free_term != context_.term);
  entry.episode_free_term = may_have_episodes ? state::Term{} : context_.term;
  time_rules_.watch_reading(table, key, expires_at);
  context_.node.metrics.count_reading_age(context_.node.now.wall - sampled_at);
  if (!waiters_.empty()) {
    for (auto waiter = waiters_.lower_bound(Waiter{key, {}});
         waiter != waiters_.end() && waiter->first == key; waiter = waiters_.erase(waiter)) {
      notify_waiter(waiter->second);
    }
  }
  return true;
}

void ReadingIngest::notify_waiter(const state::AttemptId& attempt) {
  context_.send_completion(attempt.home, site::Rejection{attempt, site::Cause::kReadingArrived,
                                                         context_.log.get_clock()});
}

void ReadingIngest::handle_await(const site::AwaitReading& request) {
  const state::RowEntry* entry = context_.state.rows.find_row(request.key);
  if (entry != nullptr && entry->expires_at > request.expires_at) {
    notify_waiter(request.attempt);
  } else if (context_.node.is_plausible_deadline(request.deadline) &&
             waiters_.emplace(request.key, request.attempt).second) {
    waiter_expiries_.add_timer(context_.node.to_monotonic(request.deadline),
                               {request.key, request.attempt});
  }
}

void ReadingIngest::expire_waiters() {
  waiter_expiries_.run_due_timers(context_.node.now.monotonic,
                                  [&](const Waiter& waiter) { waiters_.erase(waiter); });
}

}  // namespace firmdb::rules
