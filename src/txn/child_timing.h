// The time that an attempt's children need: before its deadline, and before its readings expire.
#pragma once

#include "txn/delay_cache.h"
#include "txn/transaction.h"

namespace firmdb::txn {

/// What the deadlines of an attempt's children derive from.
struct ParentTimes {
  WallTime event_time;
  WallTime deadline;
  WallTime data_deadline;
};

/// The child's home, if it learns of the child only from the handoff after its parent's commit.
std::optional<ShardId> find_handoff_shard(const site::LeaderPort& port,
                                          const program::Trigger& trigger,
                                          const program::WriteSet& writes);

/// The control lead with which every child in `triggers` has a recorded outcome within kAnswerGrace
/// after its own deadline or its parent's, whichever is later. `decide_time` is
/// CommitTiming::decide_time.
Duration estimate_child_lead(const site::LeaderPort& port,
                             const std::vector<program::Trigger>& triggers,
                             const program::WriteSet& writes, const ParentTimes& parent,
                             Duration decide_time);

/// Adds to `delays` the home of each child in `triggers` that has no time for a failover there
/// after its parent's deadline.
void add_child_delays(const site::LeaderPort& port, DelayCache& cache,
                      const std::vector<program::Trigger>& triggers,
                      const program::WriteSet& writes, const ParentTimes& parent,
                      ShardDelays& delays);

/// How long a rule's `check` needs its readings to stay fresh, so that its children can commit.
/// Returns 0 if a newer sample could not give them that time, or a contingency covers the failure.
Duration estimate_child_freshness(site::LeaderContext& context, DelayCache& cache,
                                  const Transaction& check, const program::Effects& effects,
                                  const program::WriteSet& writes, WallTime data_deadline);

}  // namespace firmdb::txn
