// The shards of the home site, any of which can coordinate a transaction of this client.
#pragma once

#include <absl/container/inlined_vector.h>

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
  /// A sibling has reported an outage since its leader's last message. Any thread may read it.
  std::atomic<bool> is_suspected = false;
  /// The term of that message.
  protocol::Term leader_term{};

  /// Thread-safe. A higher value means that a transaction is more likely to fail at this home.
  [[nodiscard]] int estimate_risk(Criticality criticality, MonotonicTime now) const {
    constexpr Duration kRecentTime = std::chrono::seconds(1);
    constexpr Duration kAvoidanceTime = std::chrono::seconds(30);
    const RefusalHistory& refusals = transactions.get_refusals();
    if (refusals.has_refused_since(criticality, now - kRecentTime)) {
      return 3;
    }
    if (is_suspected.load(std::memory_order_relaxed)) {
      return 2;
    }
    return refusals.has_refused_since(criticality, now - kAvoidanceTime) ? 1 : 0;
  }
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

  /// Thread-safe. Like select_shard(), but takes the ready shards with the lowest risk in turn.
  [[nodiscard]] const HomeShard& select_safest_shard(std::uint64_t sequence,
                                                     Criticality criticality,
                                                     MonotonicTime now) const {
    absl::InlinedVector<const HomeShard*, 8> safest;
    int min_risk = std::numeric_limits<int>::max();
    for (const HomeShard& shard : shards_) {
      const int risk = shard.estimate_risk(criticality, now);
      if (risk > min_risk || !shard.is_ready.load(std::memory_order_relaxed)) {
        continue;
      }
      if (risk < std::exchange(min_risk, risk)) {
        safest.clear();
      }
      safest.push_back(&shard);
    }
    return safest.empty() ? select_shard(sequence) : *safest[sequence % safest.size()];
  }

  /// Records a LeaderInfo from the leader of `sender`. A leader repeats its announcement when a
  /// sibling has failed, and does not say which.
  void record_leader_info(HomeShard& sender, protocol::Term term, bool is_announcement) {
    if (std::exchange(sender.leader_term, term) == term && is_announcement) {
      for (HomeShard& shard : shards_) {
        shard.is_suspected.store(&shard != &sender, std::memory_order_relaxed);
      }
    }
    sender.is_suspected.store(false, std::memory_order_relaxed);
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
