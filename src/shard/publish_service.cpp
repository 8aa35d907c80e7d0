#include "shard/publish_service.h"

#include "program/column_hash.h"

namespace firmdb::shard {
namespace {

/// A request beyond this bound is dropped, and its client sends it again.
constexpr std::size_t kMaxQueuedBytes = std::size_t{4} << 20U;
/// Several times what a poll stores, so that a backlog collapses before it is stored.
constexpr std::size_t kDecodedBytesPerPoll = std::size_t{40} << 10U;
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
  const program::Table* table = caller.catalog->find_table(request.table);
  if (std::optional<Error> error = check_publish(caller, request, table)) {
    if (caller.catalog->source.version < request.min_catalog_version) {
      return Handling::kDeferred;
    }
    link_.send_reply(caller.peer, protocol::PublishReply{.request_id = request.request_id,
                                                         .error = std::move(error)});
    return Handling::kDone;
  }
  QueuedPublish publish{caller.peer, table->id, std::move(request)};
  if (queue_.empty() && can_ingest()) {
    ingest_publish(publish);
  } else if (queued_bytes_ < kMaxQueuedBytes) {
    queued_bytes_ += sizeof publish + publish.request.rows.size();
    queue_.push_back(std::move(publish));
  }
  return Handling::kDone;
}

bool PublishService::can_ingest() const {
  return decoded_bytes_in_poll_ < kDecodedBytesPerPoll && !ingest_.get_backlog().is_full() &&
         pending_replies_.size() < kMaxPendingReplies;
}

void PublishService::ingest_publish(const QueuedPublish& publish) {
  const protocol::Publish& request = publish.request;
  decoded_bytes_in_poll_ += sizeof publish + request.rows.size();
  PendingReply& pending =
      pending_replies_.emplace_back(PendingReply{publish.peer, {request.request_id}});
  if (const program::Table* table = catalog_->find_table(publish.table)) {
    ingest_.ingest_rows(*catalog_, *table, request, pending.reply);
  } else {
    pending.reply.error = make_unknown_table_error("reading table", request.table);
  }
  pending.end_sequence = ingest_.get_backlog().get_end_sequence();
  release_replies();
}

void PublishService::release_replies() {
  for (; !pending_replies_.empty() &&
         pending_replies_.front().end_sequence <= ingest_.get_backlog().get_first_sequence();
       pending_replies_.pop_front()) {
    context_.log.run_after({.entry_count = context_.log.get_appended_entry_count()},
                           [this, pending = std::move(pending_replies_.front())] {
                             link_.send_reply(
                                 pending.peer, pending.reply,
                                 std::max<Priority>(context_.node.policy.top_criticality, 1) - 1);
                           });
  }
}

MonotonicTime PublishService::poll() {
  ingest_.expire_waiters();
  if (!catalog_) {
    return MonotonicTime::max();
  }
  for (; !queue_.empty() && can_ingest(); queue_.pop_front()) {
    queued_bytes_ -= sizeof(QueuedPublish) + queue_.front().request.rows.size();
    ingest_publish(queue_.front());
  }
  decoded_bytes_in_poll_ = 0;
  ingest_.store_backlog(*catalog_);
  release_replies();
  const bool has_work = (!queue_.empty() && can_ingest()) ||
                        (!ingest_.get_backlog().empty() && !ingest_.is_log_full());
  return has_work ? context_.node.now.monotonic : MonotonicTime::max();
}

}  // namespace firmdb::shard
