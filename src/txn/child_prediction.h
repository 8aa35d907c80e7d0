// Predicts how long children need to commit, from the shards that a run without any row addresses.
#pragma once

#include "txn/delay_cache.h"
#include "txn/transaction.h"

namespace firmdb::txn {

/// Lower bounds of the time from a parent's commit to the expiry of its readings with which its
/// descendants can write. A delayed step needs none.
struct ChildTimes {
  Duration fastest{};
  Duration slowest{};
};

/// Ignores the remaining `triggers` of `parent` after one that needs at most `sufficient_time`.
/// The work is bounded, and charged to the node.
ChildTimes predict_child_times(site::LeaderContext& context, DelayCache& cache,
                               const Transaction& parent,
                               const std::vector<program::Trigger>& triggers,
                               std::optional<Duration> sufficient_time);

}  // namespace firmdb::txn
