// The shards of the home site, any of which can coordinate a transaction of this client.
#pragma once

#include <deque>

#include "client/site_clock.h"
#include "client/transaction_table.h"

namespace firmdb::client {

struct HomeShard {
  HomeShard(Context& context, ShardId shard)
      : id(shard), session(context.use_session(shard)), transactions(context, shard) {}

  const ShardId id;
  ShardSession& session;
  /// Siblings can see a step of their clocks at different times, so each has its own steady time.
  SiteClock clock;
  TransactionTable transactions;
  /// How many tickets the client had created when the shard last lost its history.
  std::uint64_t lost_ticket_count = 0;
  /// It had a leader and a clock sample at the last poll. Any thread may read it.
  std::atomic<bool> is_ready = false;
};

class HomeShards {
 public:
  explicit HomeShards(Context& context) {
    const SiteId site = context.get_options().home_site;
    for (ShardIndex index = 0; index < context.get_shard_count(site); ++index) {
      shards_.emplace_back(context, make_shard_id(site, index));
    }
  }

  /// Thread-safe. The first ready shard from `preferred_index` on, modulo their count. Without one,
  /// the first whose clock is known, so that a transaction can wait for its next leader.
  [[nodiscard]] const HomeShard& select_shard(std::uint64_t preferred_index) const {
    const HomeShard* fallback = &shards_[preferred_index % shards_.size()];
    for (std::size_t offset = 0; offset < shards_.size(); ++offset) {
      const HomeShard& shard = shards_[(preferred_index + offset) % shards_.size()];
      if (shard.is_ready.load(std::memory_order_relaxed)) {
        return shard;
      }
      fallback = fallback->clock.has_sample() ? fallback : &shard;
    }
    return *fallback;
  }

  /// Returns nullptr if `id` is no shard of the home site.
  HomeShard* find_shard(ShardId id) {
    const ShardIndex index = get_shard_index(id);
    return index < shards_.size() && shards_[index].id == id ? &shards_[index] : nullptr;
  }

  /// The table that has the transaction `id` if it is open.
  TransactionTable& get_transactions(TransactionId id) {
    return shards_[id.get_home_shard_index() % shards_.size()].transactions;
  }

  auto begin() { return shards_.begin(); }
  auto end() { return shards_.end(); }

 private:
  std::deque<HomeShard> shards_;
};

}  // namespace firmdb::client
