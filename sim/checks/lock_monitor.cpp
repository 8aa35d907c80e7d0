#include "sim/checks/lock_monitor.h"

#include <algorithm>

namespace firmdb::sim {
namespace {

constexpr Duration kSampleInterval = 3ms;

/// A reading or a contingency can make a lock's deadline earlier than its transaction's. P2 refers
/// to the latter, but the earlier one is checked unless a wide-area failover may have delayed it.
WallTime find_checked_deadline(const Audit& audit, const OverdueLock& overdue) {
  const shard::HeldLock& lock = overdue.lock;
  const auto has_leader_fault = [](const FaultRecord* fault) {
    return !fault->leader_sites.empty();
  };
  if (audit.options.placement == Placement::kSameSite || audit.options.replica_count == 1 ||
      std::ranges::none_of(audit.faults.list_faults({lock.deadline, overdue.observed_at}),
                           has_leader_fault)) {
    return lock.deadline;
  }
  if (lock.transaction.is_from_client()) {
    return lock.transaction.get_client_deadline();
  }
  const auto found = audit.transactions.find(lock.transaction);
  return found != audit.transactions.end() && found->second.streamed != nullptr
             ? found->second.streamed->record.info.deadline
             : lock.deadline;
}

}  // namespace

void LockMonitor::start() {
  const WallTime now = cluster_.get_time();
  const WallTime limit = now - kAnswerGrace - cluster_.get_options().max_clock_offset;
  for (Node& node : cluster_.get_nodes()) {
    if (!node.is_running_leader()) {
      continue;
    }
    for (shard::HeldLock& lock : node.get_shard().list_locks()) {
      if (lock.deadline < limit && reported_.emplace(node.get_id(), lock.transaction).second) {
        overdue_locks_.push_back({node.get_id(), std::move(lock), now});
      }
    }
  }
  cluster_.get_scheduler().schedule_after(kSampleInterval, [this] { start(); });
}

void check_overdue_locks(const Audit& audit, const std::vector<OverdueLock>& overdue_locks) {
  for (const OverdueLock& overdue : overdue_locks) {
    const TimeWindow window{overdue.lock.deadline, overdue.observed_at};
    const auto has_path = [&](ShardId decider) {
      return audit.faults.has_path(overdue.node.get_shard(), decider, window);
    };
    std::vector<ShardId> deciders(overdue.lock.witnesses.begin(), overdue.lock.witnesses.end());
    deciders.push_back(get_home_shard(overdue.lock.transaction));
    const WallTime limit =
        find_checked_deadline(audit, overdue) + kAnswerGrace + audit.options.max_clock_offset;
    const bool is_excused = overdue.observed_at <= limit ||
                            2 * std::ranges::count_if(deciders, has_path) <= std::ssize(deciders) ||
                            audit.faults.is_node_faulty(overdue.node, window) ||
                            !audit.is_timing_bounded(window.end);
    audit.expect_in_time(is_excused, window, "P2.locks_released", "{}", overdue);
  }
}

}  // namespace firmdb::sim
