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

  /// Thread-safe. When it last refused `criticality`, or an equivalent time. Earlier is better.
  [[nodiscard]] MonotonicTime get_refusal_time(Criticality criticality, MonotonicTime now) const {
    constexpr Duration kAvoidanceTime = std::chrono::seconds(30);
    const bool is_avoided = is_suspected.load(std::memory_order_relaxed);
    return std::max(transactions.get_refusals().get_refusal_time(criticality),
                    now - (is_avoided ? 2 * kRefusalTolerance : kAvoidanceTime));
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

  /// Thread-safe. Like select_shard(), but takes in turn the ready shards that have not refused
  /// `criticality` for the longest time.
  [[nodiscard]] const HomeShard& select_safest_shard(std::uint64_t sequence,
                                                     Criticality criticality,
                                                     MonotonicTime now) const {
    absl::InlinedVector<std::pair<MonotonicTime, const HomeShard*>, 8> candidates;
    for (const HomeShard& shard : shards_) {
      if (shard.is_ready.load(std::memory_order_relaxed)) {
        candidates.emplace_back(shard.get_refusal_time(criticality, now), &shard);
      }
    }
    if (candidates.empty()) {
      return select_shard(sequence);
    }
    const MonotonicTime max_time = std::ranges::min(candidates).first + kRefusalTolerance;
    const auto avoided = std::ranges::remove_if(
        candidates, [&](const auto& candidate) { return candidate.first > max_time; });
    return *candidates[sequence % (candidates.size() - avoided.size())].second;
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
