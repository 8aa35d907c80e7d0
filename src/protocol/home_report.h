// Tells a client which transactions a shard would refuse as their home, so that it selects a
// sibling. The report is a Backlog for no transaction, which clients of earlier releases ignore.
#pragma once

#include "protocol/client_messages.h"

namespace firmdb::protocol {

/// The level of a shard that reaches no other one. Any other is the lowest admitted criticality.
inline constexpr std::uint32_t kIsolatedLevel = std::numeric_limits<std::uint32_t>::max();

inline Backlog make_home_report(SiteId site, ShardIndex shard_index, std::uint32_t level) {
  return {TransactionId::make_for_client(site, 0, WallTime(), shard_index), level};
}

/// Returns nullopt unless `backlog` is from make_home_report().
inline std::optional<std::uint32_t> find_reported_level(const Backlog& backlog) {
  return backlog.id.get_client_deadline() == WallTime() ? std::optional(backlog.waiting_count)
                                                        : std::nullopt;
}

}  // namespace firmdb::protocol
