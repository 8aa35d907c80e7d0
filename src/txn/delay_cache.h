// The measured delays from which control points follow. They change only between two runs of a
// leader's tasks, so the attempts of one run share them: journal/action-cost.md.
#pragma once

#include "txn/commit_timing.h"

namespace firmdb::txn {

/// Of a participant. The round trips are those of site::SiteRouter.
struct ParticipantDelays {
  Duration round_trip{};
  Duration min_round_trip{};
  Duration relayed_round_trip{};
  /// Of it and of home.
  ShardDelays shards;
};

/// A result is valid until the next call of the same function.
class DelayCache {
 public:
  /// `port` must outlive it.
  explicit DelayCache(const site::LeaderPort& port) : port_(port) {}

  /// Call when the router's measurements may have changed. It notices a later time or log entry.
  void invalidate() { ++generation_; }

  const ParticipantDelays& get_participant_delays(ShardId shard) {
    CachedParticipant& cached = participants_[get_cache_index(shard)];
    if (cached.generation != get_generation() || cached.shard != shard) {
      measure_participant(shard, cached);
    }
    return cached.delays;
  }
  const ShardDelays& get_home_delays() { return get_participant_delays(port_.get_shard()).shards; }
  const DeciderDelays& get_decider_delays(const state::ShardList& witnesses);

 private:
  static constexpr std::size_t kParticipantCount = 32;

  struct CachedParticipant {
    std::uint64_t generation = 0;
    ShardId shard{};
    ParticipantDelays delays;
  };
  struct CachedDeciders {
    std::uint64_t generation = 0;
    state::ShardList witnesses;
    DeciderDelays delays;
  };

  static std::size_t get_cache_index(ShardId shard) {
    constexpr std::size_t kShardStride = 13;
    return (get_site(shard) + (kShardStride * get_shard_index(shard))) % kParticipantCount;
  }
  std::uint64_t get_generation() {
    const std::pair event(port_.node.now.monotonic, port_.log.get_applied_count());
    generation_ += std::exchange(latest_event_, event) != event ? 1 : 0;
    return generation_;
  }
  void measure_participant(ShardId shard, CachedParticipant& cached);

  const site::LeaderPort& port_;
  std::uint64_t generation_ = 1;
  std::pair<MonotonicTime, std::uint64_t> latest_event_;
  /// Without witnesses, and with them.
  std::array<CachedDeciders, 2> deciders_;
  /// Direct-mapped.
  std::array<CachedParticipant, kParticipantCount> participants_;
};

}  // namespace firmdb::txn
