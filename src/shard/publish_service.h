// Serves Publish requests, and queues those beyond one poll's share of the thread.
#pragma once

#include <deque>

#include "rules/reading_ingest.h"
#include "shard/client_link.h"

namespace firmdb::shard {

class PublishService {
 public:
  PublishService(site::LeaderContext& context, ClientLink& link, const txn::CatalogPointer& catalog,
                 rules::ReadingIngest& ingest)
      : context_(context), link_(link), catalog_(catalog), ingest_(ingest) {}

  /// Waits for `request.min_catalog_version` only if the present version rejects the request.
  Handling handle_publish(const Caller& caller, protocol::Publish& request);
  /// Ingests one poll's share of the queue. Returns when to call it again.
  MonotonicTime poll();

 private:
  struct QueuedPublish {
    PeerId peer{};
    program::TableId table = 0;
    protocol::Publish request;
  };

  struct PendingReply {
    PeerId peer{};
    protocol::PublishReply reply;
    /// The reply waits for the entries of the reading backlog below this sequence.
    std::uint64_t end_sequence = 0;
  };

  [[nodiscard]] bool can_ingest() const;
  void ingest_publish(const QueuedPublish& publish);
  void release_replies();

  site::LeaderContext& context_;
  ClientLink& link_;
  /// The leader's current catalog.
  const txn::CatalogPointer& catalog_;
  rules::ReadingIngest& ingest_;
  /// Oldest first.
  std::deque<QueuedPublish> queue_;
  std::size_t queued_bytes_ = 0;
  std::size_t decoded_bytes_in_poll_ = 0;
  std::deque<PendingReply> pending_replies_;
};

}  // namespace firmdb::shard
