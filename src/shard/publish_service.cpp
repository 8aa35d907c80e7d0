#include "shard/publish_service.h"

namespace firmdb::shard {
namespace {

/// A request beyond this bound is dropped, and its client sends it again.
constexpr std::size_t kMaxQueuedBytes = std::size_t{4} << 20U;
/// About 300 small readings, so that a burst does not delay heartbeats and votes.
constexpr std::size_t kBytesPerPoll = std::size_t{8} << 10U;

}  // namespace

void PublishService::handle_publish(const Caller& caller, protocol::Publish& request) {
  const program::Table* table = caller.catalog->find_table(request.table);
  protocol::PublishReply reply{request.request_id};
  if (table == nullptr || table->kind != program::TableKind::kReading) {
    reply.error = make_unknown_table_error("reading table", request.table);
  } else if (!caller.role.is_administrator && !caller.role.insertable_tables.contains(table->id)) {
    reply.error = caller.make_denial(fmt::format("publish to \"{}\"", table->name));
  }
  if (reply.error) {
    link_.send_reply(caller.peer, reply);
    return;
  }
  QueuedPublish publish{caller.peer, table->id, std::move(request)};
  if (queue_.empty() && bytes_since_poll_ < kBytesPerPoll) {
    bytes_since_poll_ += publish.request.rows.size();
    ingest_publish(publish);
  } else if (queued_bytes_ < kMaxQueuedBytes) {
    queued_bytes_ += sizeof publish + publish.request.rows.size();
    queue_.push_back(std::move(publish));
  }
}

void PublishService::ingest_publish(QueuedPublish& publish) {
  const program::Table* table = catalog_->find_table(publish.table);
  auto rows = decode_bytes<std::vector<Row>>(publish.request.rows);
  protocol::PublishReply reply{publish.request.request_id};
  if (table == nullptr) {
    reply.error = make_unknown_table_error("reading table", publish.request.table);
  } else if (!rows || rows->size() > protocol::kMaxPublishRows) {
    reply.error = {Reason::kInvalidRequest, "the rows of a publish are malformed or too many"};
  } else {
    ingest_.ingest_rows(*catalog_, *table, *rows, reply);
  }
  context_.log.run_after({.entry_count = context_.log.get_appended_entry_count()},
                         [this, peer = publish.peer, reply = std::move(reply)] {
                           link_.send_reply(peer, reply, kMaxCriticality - 1);
                         });
}

MonotonicTime PublishService::poll() {
  ingest_.expire_waiters();
  bytes_since_poll_ = 0;
  for (std::size_t byte_count = 0; byte_count < kBytesPerPoll && !queue_.empty();
       queue_.pop_front()) {
    QueuedPublish& publish = queue_.front();
    byte_count += publish.request.rows.size();
    queued_bytes_ -= sizeof publish + publish.request.rows.size();
    ingest_publish(publish);
  }
  return queue_.empty() ? MonotonicTime::max() : context_.node.now.monotonic;
}

}  // namespace firmdb::shard
