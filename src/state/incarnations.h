// Tells a site from one with the same number and certificates that started on empty disks. Their
// terms and block ids collide, so they must never share a peer: journal/incarnations.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "base/shard_id.h"
#include "state/attempt.h"

namespace firmdb::state {

/// 0 is unknown.
using Incarnation = std::uint32_t;

/// The first record of a site is final, unless a ShardFence replaces it.
struct IncarnationRecord {
  ShardId shard{};
  Incarnation incarnation = 0;
};

using IncarnationRecords = absl::InlinedVector<IncarnationRecord, 2>;

/// Of every site that was upgraded from data format 2, which has none. Above make_incarnation().
inline constexpr Incarnation kUpgradedIncarnation = 1U << 21U;

/// Takes three bytes in a message. Two starts of a site collide with a probability of 2^-21.
inline Incarnation make_incarnation(WallTime first_start_time) {
  constexpr std::uint64_t kMaxIncarnation = (1U << 21U) - 1;
  const auto microseconds = static_cast<std::uint64_t>(first_start_time.time_since_epoch().count());
  return static_cast<Incarnation>(1 + (microseconds % kMaxIncarnation));
}

/// This shard's incarnation, and that of each shard that it has heard.
struct IncarnationTable {
  ShardVector<Incarnation> by_shard;

  [[nodiscard]] Incarnation get_incarnation(ShardId shard) const {
    return by_shard.contains(shard) ? by_shard[shard] : 0;
  }
  /// Those of each site's first shard.
  [[nodiscard]] std::vector<Incarnation> list_site_incarnations() const {
    std::vector<Incarnation> incarnations(by_shard.get_site_count());
    for (SiteId site = 0; site < by_shard.get_site_count(); ++site) {
      incarnations[site] = get_incarnation(get_first_shard(site));
    }
    return incarnations;
  }
  void apply_record(const IncarnationRecord& record) {
    if (get_incarnation(record.shard) == 0) {
      by_shard.extend_to(record.shard);
      by_shard[record.shard] = record.incarnation;
    }
  }
};

}  // namespace firmdb::state
