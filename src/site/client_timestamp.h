// Orders a client's reads after the commits that it has seen, also if its home has not yet heard of
// the forward clock step that raised their timestamps:
// journal/bugs/client_subscribe_then_read_loses_command.md.
#pragma once

#include <algorithm>

#include "site/log_writer.h"

namespace firmdb::site {

/// True if this shard may have a commit above `snapshot` and at or below `client_timestamp`, which
/// must exceed `snapshot`. The clock of `log` is then at or above every such commit.
inline bool may_miss_client_commits(LogWriter& log, Timestamp snapshot,
                                    Timestamp client_timestamp) {
  constexpr Duration kMinStep = std::chrono::milliseconds(200);
  constexpr Duration kMaxClientLead = std::chrono::seconds(1);
  if (log.observe_client_timestamp(client_timestamp)) {
    return true;
  }
  // This shard may have a commit of the stepped site, and not yet the heartbeats that followed it.
  const WallTime clock = log.to_site_time(log.get_clock());
  // While that site stays ahead, the snapshot follows its heartbeats, so the gap can be one tick.
  const bool is_ahead = log.get_clock() > std::max(snapshot, log.get_physical_timestamp());
  return (is_ahead || clock > log.to_site_time(snapshot) + kMinStep) &&
         clock + kMaxClientLead > log.to_site_time(client_timestamp);
}

}  // namespace firmdb::site
