// Serves Publish requests. Those beyond one poll's share of the thread wait, undecoded, in the
// order of their tables' ranks: docs/overload.md#readings.
#pragma once

#include <deque>

#include "rules/reading_ingest.h"
#include "sched/wait_limit.h"
#include "shard/client_link.h"
#include "shard/publish_queue.h"
#include "shard/publisher_pacing.h"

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
  struct PendingReply {
    PeerId peer{};
    protocol::PublishReply reply;
    /// Its client does not wait for it.
    bool is_deferrable = false;
    program::TableId table = 0;
    Criticality rank = 0;
    /// It waits for the entries of its table's backlog below this sequence, and then for this many
    /// log entries.
    std::uint64_t end_sequence = 0;
    std::uint64_t entry_count = 0;
  };

  [[nodiscard]] bool can_ingest(program::TableId id) const;
  [[nodiscard]] bool can_decode() const;
  void ingest_publish(const QueuedPublish& publish);
  void refuse_publish(const QueuedPublish& publish);
  void await_log(PendingReply pending);
  /// Whether the client of `pending` should send fewer requests.
  [[nodiscard]] bool has_backlog(const PendingReply& pending) const;
  void release_replies();

  site::LeaderContext& context_;
  ClientLink& link_;
  /// The leader's current catalog.
  const txn::CatalogPointer& catalog_;
  rules::ReadingIngest& ingest_;
  PublishQueue queue_;
  std::map<program::TableId, sched::WaitLimit> wait_limits_;
  /// The latest request has waited long in its socket.
  bool is_socket_delayed_ = false;
  PublisherPacing pacing_;
  std::size_t decoded_bytes_in_poll_ = 0;
  /// Each is oldest first, and none of the first kind is empty.
  std::map<program::TableId, std::deque<PendingReply>> awaiting_backlog_;
  std::deque<PendingReply> awaiting_log_;
  /// The unanswered requests that have waited for a backlog. Their copies are ignored.
  absl::flat_hash_set<std::pair<PeerId, protocol::RequestId>> backlogged_ids_;
};

}  // namespace firmdb::shard
