// Pushes outcomes and changes to subscribers. A subscriber is only a cursor into the retained
// records, so a slow one costs nothing and is told what it missed.
#pragma once

#include <absl/container/btree_map.h>

#include "shard/stream_access.h"

namespace firmdb::shard {

class StreamService {
 public:
  /// Logs the origins of a new site's streams, so it must precede the term's first transaction.
  StreamService(site::LeaderContext& context, ClientLink& link, const txn::CatalogCache& catalogs);

  /// Logs which procedure each name stands for. Call it before `catalog` runs a transaction.
  void adopt_catalog(const program::Catalog& catalog);
  Handling handle_subscribe(const Caller& caller, const protocol::Subscribe& request);
  void remove_subscription(PeerId peer, protocol::RequestId id) {
    subscriptions_.erase({peer, id});
  }
  void remove_peer(PeerId peer);
  /// Call it for each Hello, which shows that the process of `peer` runs.
  void record_hello(PeerId peer);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  using SubscriptionKey = std::pair<PeerId, protocol::RequestId>;
  struct Subscription {
    protocol::StreamKind kind = protocol::StreamKind::kOutcomes;
    std::string role;
    std::uint64_t next_sequence = 0;
    MonotonicTime heartbeat_at;
    /// Unsent records before `next_sequence`, which the role may not read.
    std::uint64_t hidden_count = 0;
    /// See Access::kUnknown, for the record at `next_sequence`.
    bool awaits_catalog = false;
  };

  /// Call it at the limit. Removes the subscribers that have stopped, and returns false while it is
  /// open whether another one has.
  bool remove_silent_peers();
  void end_subscriptions_of_dropped_roles();
  void send_batch(const SubscriptionKey& key, Subscription& subscription);

  site::LeaderContext& context_;
  ClientLink& link_;
  const txn::CatalogCache& catalogs_;
  absl::btree_map<SubscriptionKey, Subscription> subscriptions_;
  /// This version defines the role of every subscription.
  program::CatalogVersion checked_version_ = 0;
  /// The last Hello or Subscribe of each peer that has subscribed.
  absl::btree_map<PeerId, MonotonicTime> contact_times_;
  /// When remove_silent_peers() began to wait for each subscriber's next Hello.
  MonotonicTime probe_started_at_;
  protocol::StreamBatch batch_;
};

}  // namespace firmdb::shard
