// Holds the delayed steps of this home until their scheduled time, and cancels those whose rule no
// longer acts: docs/signals.md. A step is a logged firing, so a new leader schedules it again.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "site/leader_context.h"
#include "txn/catalog_cache.h"

namespace firmdb::txn {

class Coordinator;

class StepScheduler {
 public:
  /// `coordinator` is not used during construction.
  StepScheduler(site::LeaderContext& context, const CatalogCache& catalogs,
                Coordinator& coordinator)
      : context_(context), catalogs_(catalogs), coordinator_(coordinator) {}

  /// Requires Lineage::is_step(). `firing` is logged, or its record is appended.
  void schedule_step(const state::Firing& firing);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  /// The scheduled time, in steady time. A canceled step has the minimum.
  using StepKey = std::pair<WallTime, TransactionId>;

  struct Step {
    state::Firing firing;
    /// Why it is canceled, or empty.
    std::string cancellation;
  };

  /// Returns an empty text if the steps of `rule` may run.
  [[nodiscard]] std::string describe_inactive_rule(program::RuleId rule) const;
  void add_step(StepKey key, Step step);
  Step take_step(StepKey key);
  void cancel_inactive_steps();
  void finish_step(Step step);

  site::LeaderContext& context_;
  const CatalogCache& catalogs_;
  Coordinator& coordinator_;
  absl::btree_map<StepKey, Step> steps_;
  /// For each rule that can cancel a step.
  absl::btree_map<program::RuleId, absl::btree_set<StepKey>> keys_by_rule_;
  std::size_t byte_count_ = 0;
  /// The arming sequence and the catalog version of the last cancel_inactive_steps(). The steps
  /// that precede the first one are inherited.
  std::optional<std::pair<std::uint64_t, program::CatalogVersion>> checked_versions_;
};

}  // namespace firmdb::txn
