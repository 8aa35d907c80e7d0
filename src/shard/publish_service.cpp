#include "shard/publish_service.h"

#include "program/column_hash.h"

namespace firmdb::shard {
namespace {

/// Critical requests wait in the same socket, so the others back off beyond this delay.
constexpr Duration kMaxSocketDelay = std::chrono::milliseconds(5);
/// A poll decodes this many times what it stores, so that a backlog collapses before it is stored.
constexpr int kDecodedPercent = 333;
/// A backlog that has grown for this long takes about sched::kMaxQueueDelay to store.
constexpr Duration kMaxOverloadedBacklogDelay = sched::kMaxQueueDelay * 100 / kDecodedPercent;
constexpr std::size_t kMaxPendingReplies = 16'384;

/// Rows for a dropped table fit its replacement if the column names are equal. If `source` is older
/// than the client's catalog, `table` may be the dropped one, so its id must be equal too.
bool matches_table(const protocol::Publish& request, const program::Table& table,
                   const program::CatalogSource& source) {
  if (request.column_count > table.columns.size()) {
    return false;
  }
  const auto id = program::extract_table_id(request.column_hash, table, request.column_count);
  return id == table.id || (source.version >= request.min_catalog_version && id < source.next_id);
}

std::optional<Error> check_publish(const Caller& caller, const protocol::Publish& request,
                                   const program::Table* table) {
  if (table == nullptr || table->kind != program::TableKind::kReading) {
    return make_unknown_table_error("reading table", request.table);
  }
  if (!caller.role.is_administrator && !caller.role.insertable_tables.contains(table->id)) {
    return caller.make_denial(fmt::format("publish to \"{}\"", table->name));
  }
  if (!matches_table(request, *table, caller.catalog->source)) {
    return protocol::make_replaced_table_error(table->name);
  }
  return std::nullopt;
}

}  // namespace

Handling PublishService::handle_publish(const Caller& caller, protocol::Publish& request) {
  if (!backlogged_ids_.empty() && backlogged_ids_.contains({caller.peer, request.request_id})) {
    return Handling::kDone;
  }
  const program::Table* table = caller.catalog->find_table(request.table);
  if (std::optional<Error> error = check_publish(caller, request, table)) {
    if (caller.catalog->source.version <
        (request.min_catalog_version & ~program::kExactTableFlag)) {
      return Handling::kDeferred;
    }
    link_.send_reply(caller.peer, protocol::PublishReply{.request_id = request.request_id,
                                                         .error = std::move(error)});
    return Handling::kDone;
  }
  is_socket_delayed_ = context_.node.network.get_receive_delay() > kMaxSocketDelay;
  QueuedPublish publish{caller.peer, table->id, std::move(request), context_.node.now.monotonic,
                        protocol::get_max_publish_wait(table->valid_for)};
  if (queue_.empty() && can_decode() && can_ingest(table->id)) {
    ingest_publish(publish);
    return Handling::kDone;
  }
  queue_.push_request(std::move(publish), caller.catalog->get_rank(table->id));
  while (const std::optional<QueuedPublish> excess = queue_.pop_excess()) {
    refuse_publish(*excess);
  }
  return Handling::kDone;
}

bool PublishService::can_decode() const {
  return decoded_bytes_in_poll_ < ingest_.get_poll_bytes() * kDecodedPercent / 100;
}

bool PublishService::can_ingest(program::TableId id) const {
  const MonotonicTime now = context_.node.now.monotonic;
  if (ingest_.is_throttled(*catalog_, id)) {
    return false;
  }
  const rules::ReadingBacklog* backlog = ingest_.get_backlogs().find_backlog(id);
  if (backlog == nullptr) {
    return true;
  }
  const auto replies = awaiting_backlog_.find(id);
  if (backlog->is_full() ||
      (replies != awaiting_backlog_.end() && replies->second.size() >= kMaxPendingReplies)) {
    return false;
  }
  const program::Table* table = catalog_->find_table(id);
  if (table == nullptr || backlog->can_be_overtaken(catalog_->get_rank(id))) {
    return true;
  }
  const auto limit = wait_limits_.find(id);
  return backlog->get_delay(now) <= (limit != wait_limits_.end() && limit->second.is_overloaded(now)
                                         ? kMaxOverloadedBacklogDelay
                                         : protocol::get_max_publish_wait(table->valid_for));
}

void PublishService::refuse_publish(const QueuedPublish& publish) {
  context_.node.metrics.increment(site::Counter::kPublishesRefused);
  link_.send_reply(
      publish.peer,
      protocol::PublishReply{.request_id = publish.request.request_id,
                             .error = protocol::make_publish_refusal(context_.get_site()),
                             .has_backlog = true},
      0);
}

void PublishService::ingest_publish(const QueuedPublish& publish) {
  const protocol::Publish& request = publish.request;
  decoded_bytes_in_poll_ += publish.get_byte_count();
  PendingReply pending{publish.peer,
                       {request.request_id},
                       pacing_.add_request(publish.peer, context_.node.now.monotonic),
                       publish.table,
                       catalog_->get_rank(publish.table)};
  if (const program::Table* table = catalog_->find_table(publish.table)) {
    ingest_.ingest_rows(*catalog_, *table, request, pending.reply);
  } else {
    pending.reply.error = make_unknown_table_error("reading table", request.table);
  }
  if (const rules::ReadingBacklog* backlog = ingest_.get_backlogs().find_backlog(publish.table)) {
    pending.end_sequence = backlog->get_end_sequence();
    backlogged_ids_.emplace(publish.peer, request.request_id);
    awaiting_backlog_[publish.table].push_back(std::move(pending));
  } else {
    await_log(std::move(pending));
  }
}

void PublishService::await_log(PendingReply pending) {
  if (!pending.is_deferrable && context_.log.has_unsealed_samples()) {
    context_.log.request_entry();
  }
  pending.entry_count = context_.log.get_sample_entry_count();
  awaiting_log_.push_back(std::move(pending));
}

// A client should back off before a refusal, which also returns its sensors' next samples as early.
bool PublishService::has_backlog(const PendingReply& pending) const {
  return !context_.node.policy.is_top(pending.rank) &&
         (is_socket_delayed_ ||
          queue_.has_backlog(pending.table, pending.peer,
                             context_.node.now.monotonic - sched::kMinReportedWait));
}

// A backlog that has emptied is erased, and its successor numbers its entries from 0 again. So this
// follows each store_backlog().
void PublishService::release_replies() {
  for (auto table = awaiting_backlog_.begin(); table != awaiting_backlog_.end();) {
    const rules::ReadingBacklog* backlog = ingest_.get_backlogs().find_backlog(table->first);
    const std::uint64_t first_sequence =
        backlog != nullptr ? backlog->get_first_sequence() : UINT64_MAX;
    std::deque<PendingReply>& replies = table->second;
    for (; !replies.empty() && replies.front().end_sequence <= first_sequence;
         replies.pop_front()) {
      await_log(std::move(replies.front()));
    }
    table = replies.empty() ? awaiting_backlog_.erase(table) : std::next(table);
  }
  for (; !awaiting_log_.empty() &&
         context_.log.is_passed({.entry_count = awaiting_log_.front().entry_count});
       awaiting_log_.pop_front()) {
    pacing_.finish_request(awaiting_log_.front().peer, context_.node.now.monotonic,
                           context_.log.get_latency());
    awaiting_log_.front().reply.clock = context_.log.get_clock();
    if (!backlogged_ids_.empty()) {
      backlogged_ids_.erase({awaiting_log_.front().peer, awaiting_log_.front().reply.request_id});
    }
    awaiting_log_.front().reply.has_backlog = has_backlog(awaiting_log_.front());
    link_.send_reply(awaiting_log_.front().peer, awaiting_log_.front().reply,
                     std::max<Priority>(context_.node.policy.top_criticality, 1) - 1);
  }
}

MonotonicTime PublishService::poll() {
  ingest_.expire_waiters();
  if (!catalog_) {
    return MonotonicTime::max();
  }
  const MonotonicTime now = context_.node.now.monotonic;
  ingest_.begin_poll();
  const auto is_ready = [this](program::TableId table) { return can_ingest(table); };
  while (!queue_.empty() && can_decode()) {
    const std::optional<QueuedPublish> publish = queue_.pop_request(is_ready);
    if (!publish) {
      break;
    }
    if (!wait_limits_[publish->table].try_refuse_item(now - publish->queued_at, publish->max_wait,
                                                      now)) {
      ingest_publish(*publish);
    } else {
      decoded_bytes_in_poll_ += sizeof *publish;
      refuse_publish(*publish);
    }
  }
  decoded_bytes_in_poll_ = 0;
  ingest_.store_backlog(*catalog_);
  release_replies();
  const bool has_work =
      (!queue_.empty() && queue_.has_request(is_ready)) || ingest_.can_store_backlog(*catalog_);
  if (has_work) {
    return now;
  }
  return queue_.empty() ? MonotonicTime::max() : now + rules::EventThrottle::kPollInterval;
}

}  // namespace firmdb::shard
