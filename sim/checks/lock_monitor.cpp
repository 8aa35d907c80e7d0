#include "sim/checks/lock_monitor.h"

#include <algorithm>

namespace firmdb::sim {
namespace {

constexpr Duration kSampleInterval = 3ms;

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
    const auto is_available = [&](SiteId site) {
      return audit.faults.is_site_available(site, window);
    };
    std::vector<SiteId> deciders = overdue.lock.witnesses;
    deciders.push_back(overdue.lock.transaction.get_home());
    const bool is_excused =
        2 * std::ranges::count_if(deciders, is_available) <= std::ssize(deciders) ||
        !is_available(overdue.node.site) || audit.faults.is_node_faulty(overdue.node, window) ||
        !audit.is_timing_bounded(window.end);
    deciders.push_back(overdue.node.site);
    audit.expect_in_time(is_excused, deciders, window, "P2.locks_released", "{}", overdue);
  }
}

}  // namespace firmdb::sim
