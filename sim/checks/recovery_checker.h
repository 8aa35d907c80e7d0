// Compares the rows of a MarkWorkload after each recovery with the answers and the report.
#pragma once

#include "recovery/loss_report.h"
#include "sim/checks/audit.h"
#include "sim/workloads/mark_workload.h"

namespace firmdb::sim {

struct MarkRows {
  /// By transaction number.
  std::map<std::size_t, std::set<Bucket>> marks;
  std::map<std::size_t, std::int64_t> child_run_counts;
  std::map<Bucket, std::int64_t> totals;
};

struct CompletedRecovery {
  std::set<SiteId> lost_sites;
  recovery::LossReport report;
};

class RecoveryChecker {
 public:
  using ShardFinder = std::function<ShardId(const Bucket&)>;

  RecoveryChecker(Findings& findings, ShardFinder find_shard)
      : findings_(findings), find_shard_(std::move(find_shard)) {}

  /// `rows` must be from a cluster without undecided transactions.
  void check_recovery(const std::deque<MarkTransaction>& transactions, MarkRows rows,
                      const CompletedRecovery& recovery);

 private:
  void check_new_transaction(const MarkTransaction& transaction, const std::set<Bucket>& marks,
                             const CompletedRecovery& recovery);
  /// `transaction` had written `expected`, and now has `marks`.
  void check_report(const MarkTransaction& transaction, const std::set<Bucket>& expected,
                    const std::set<Bucket>& marks, const CompletedRecovery& recovery);

  Findings& findings_;
  ShardFinder find_shard_;
  /// These two are from the previous check.
  MarkRows previous_rows_;
  std::size_t checked_count_ = 0;
};

}  // namespace firmdb::sim
