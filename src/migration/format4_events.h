// The event logs of data formats 3 and 4, which evicted their oldest event.
#pragma once

#include "state/snapshot_items.h"

namespace firmdb::migration {

struct Format4EventPolicy {
  std::optional<Criticality> min_criticality;
  std::uint64_t max_bytes = 0;
  Duration max_age{};
  WallTime configured_at;
};

/// It precedes the blocks of its log.
struct Format4EventTotals {
  state::EventLogKind kind = state::EventLogKind::kFirings;
  std::uint64_t evicted_by_age_count = 0;
  std::uint64_t evicted_by_size_count = 0;
  std::optional<WallTime> evicted_until;
  std::uint64_t byte_count = 0;
  std::optional<WallTime> oldest_time;
};

/// A log's first block may start with evicted events.
struct Format4EventBlock {
  state::EventLogKind kind = state::EventLogKind::kFirings;
  state::RecordBlock block;
};

void load_retired(state::ShardState& shard, const Format4EventPolicy& policy);
void load_retired(state::ShardState& shard, const Format4EventTotals& totals);
void load_retired(state::ShardState& shard, const Format4EventBlock& item);

}  // namespace firmdb::migration
