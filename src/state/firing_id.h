// The id of a triggered transaction. Its `origin` has, from the lowest bit: the home site (12
// bits), the source's site (12), the source's term (31), the home's shard index (4) and the
// source's (4). The source is the shard whose leader fired it, and `sequence` counts in that term.
#pragma once

#include "base/shard_id.h"
#include "replication/state_machine.h"

namespace firmdb::state {

inline constexpr unsigned kFiringTermShift = 2 * kSiteBits;
inline constexpr unsigned kSourceIndexShift = TransactionId::kOriginIndexShift + kShardIndexBits;
inline constexpr std::uint64_t kBelowHomeIndexMask =
    (std::uint64_t{1} << TransactionId::kOriginIndexShift) - 1;

inline TransactionId make_firing_id(ShardId source, replication::Term term, ShardId home,
                                    std::uint64_t sequence) {
  return {(std::uint64_t{get_shard_index(source)} << kSourceIndexShift) |
              (std::uint64_t{get_shard_index(home)} << TransactionId::kOriginIndexShift) |
              ((static_cast<std::uint64_t>(term) << kFiringTermShift) & kBelowHomeIndexMask) |
              (std::uint64_t{get_site(source)} << kSiteBits) | get_site(home),
          sequence};
}

inline ShardId get_firing_source(const TransactionId& id) {
  return make_shard_id(static_cast<SiteId>((id.origin >> kSiteBits) % kMaxSiteCount),
                       static_cast<ShardIndex>((id.origin >> kSourceIndexShift) % kMaxShardCount));
}

inline replication::Term get_firing_term(const TransactionId& id) {
  return static_cast<replication::Term>((id.origin & kBelowHomeIndexMask) >> kFiringTermShift);
}

}  // namespace firmdb::state
