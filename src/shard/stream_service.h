// Pushes outcomes and changes to subscribers. A subscriber is only a cursor into the retained
// records, so a slow one costs nothing and is told what it missed.
#pragma once

#include <absl/container/btree_map.h>

#include "shard/stream_pacer.h"
#include "shard/stream_view.h"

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
  void remove_subscriptions() { subscriptions_.clear(); }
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
    state::TableFilter tables;
    std::uint64_t client_id = 0;
    std::uint64_t next_sequence = 0;
    MonotonicTime heartbeat_at;
    /// When send_batch() last ran, which need not have sent anything.
    MonotonicTime served_at;
    /// The last round that has served it.
    std::uint64_t round_index = 0;
    /// Unsent records before `next_sequence`, which it does not follow.
    std::uint64_t hidden_count = 0;
    /// See Access::kUnknown, for the record at `next_sequence`.
    bool awaits_catalog = false;
    /// Its batches have the lowest priority.
    bool is_catching_up = true;
    /// The next bytes have the live priority anyway, because the subscriber lacks them.
    std::size_t repair_bytes = 0;
    MonotonicTime repaired_at;
    /// Until then, it waits for its turn to get `repair_bytes`.
    MonotonicTime waits_until;
  };

  /// Call it at the limit. Removes the subscribers that have stopped, and returns false while it is
  /// open whether another one has.
  bool remove_silent_peers();
  /// Ends those of dropped roles, and those of the change stream at the start of a restore.
  void end_void_subscriptions();
  /// Call it when a subscriber asks again. Its batches may be starving behind its answers. The
  /// subscriptions of one peer take turns.
  void grant_repair(PeerId peer, Subscription& subscription) const;
  [[nodiscard]] bool has_unsent_records(const Subscription& subscription) const;
  /// True if its unsent records fit in one batch.
  [[nodiscard]] bool is_near_end(const Subscription& subscription) const;
  /// Adds its work to `byte_count`, and returns when to call it again.
  MonotonicTime serve_subscription(const SubscriptionKey& key, Subscription& subscription,
                                   std::size_t& byte_count);
  /// Sets the records of `batch_`, and advances `subscription` past them. Like send_batch(), it
  /// returns the size of the records that it has examined.
  std::size_t fill_batch(Subscription& subscription, std::size_t max_bytes);
  std::size_t send_batch(const SubscriptionKey& key, Subscription& subscription, Priority priority,
                         std::size_t max_bytes);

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
  StreamPacer pacer_{context_};
  /// A round serves each live subscription once, and is open if it needs another poll for that.
  std::uint64_t round_index_ = 0;
  bool is_round_open_ = false;
  protocol::StreamBatch batch_;
  /// Used only during poll().
  std::vector<std::pair<SubscriptionKey, Subscription*>> due_subscriptions_;
};

}  // namespace firmdb::shard
