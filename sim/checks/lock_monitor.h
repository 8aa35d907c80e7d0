// Samples the locks of every running leader, for the part of P2 that clients cannot observe.
#pragma once

#include <set>

#include "sim/checks/audit.h"

namespace firmdb::sim {

/// A lock that `node` held at `observed_at`, more than kAnswerGrace after its deadline.
struct OverdueLock {
  NodeId node;
  shard::HeldLock lock;
  WallTime observed_at;
};

class LockMonitor {
 public:
  explicit LockMonitor(Cluster& cluster) : cluster_(cluster) {}

  /// Samples periodically from now on.
  void start();
  /// The first observation for each node and transaction.
  [[nodiscard]] const std::vector<OverdueLock>& get_overdue_locks() const { return overdue_locks_; }

 private:
  Cluster& cluster_;
  std::set<std::pair<NodeId, TransactionId>> reported_;
  std::vector<OverdueLock> overdue_locks_;
};

/// Reports each overdue lock whose holder could reach two of the deciding sites.
void check_overdue_locks(const Audit& audit, const std::vector<OverdueLock>& overdue_locks);

}  // namespace firmdb::sim
