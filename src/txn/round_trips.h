// The shards that an attempt addresses, and their distance from its home.
#pragma once

#include "program/write_set.h"
#include "site/leader_context.h"

namespace firmdb::txn {

inline state::ShardList list_participants(const program::WriteSet& writes) {
  state::ShardList shards;
  for (const program::WriteSet::Part& part : writes.parts) {
    shards.push_back(part.shard);
  }
  return shards;
}

/// The longest present round trip to any of `shards`; 0 for the home shard.
inline Duration find_max_round_trip(const site::LeaderContext& context,
                                    const state::ShardList& shards) {
  Duration round_trip{};
  for (const ShardId shard : shards) {
    if (shard != context.get_shard()) {
      round_trip = std::max(round_trip, context.router.get_round_trip(shard));
    }
  }
  return round_trip;
}

}  // namespace firmdb::txn
