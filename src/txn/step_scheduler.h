// Holds the delayed steps of this home until their scheduled time, and cancels those with a rule
// that has stopped acting: docs/signals.md. A step is a logged firing, so a new leader schedules it
// again.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "site/leader_context.h"
#include "txn/catalog_cache.h"

namespace firmdb::txn {

class Coordinator;
class FiringFactory;

class StepScheduler {
 public:
  /// `coordinator` is not used during construction.
  StepScheduler(site::LeaderContext& context, const CatalogCache& catalogs, FiringFactory& firings,
                Coordinator& coordinator)
      : context_(context), catalogs_(catalogs), firings_(firings), coordinator_(coordinator) {}

  /// Requires Lineage::is_step(). `firing` is logged, or its record is appended.
  void schedule_step(const state::Firing& firing);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  struct StepKey {
    /// kMaxCriticality minus its criticality. The canceled steps have the last one.
    int queue_index = 0;
    /// In step-free time, which no clock step changes.
    WallTime due_at;
    TransactionId id;

    auto operator<=>(const StepKey&) const = default;
  };

  struct Step {
    state::Firing firing;
    /// Those that can cancel it.
    std::vector<program::AncestorRule> rules;
    /// As in program::OptionsExtension. `scheduled_at` is the maximum if the step lacks that.
    WallTime scheduled_at;
    Duration forward_offset{};
    /// Set if it is for another site, which was unavailable when it was scheduled.
    std::optional<SiteId> requested_site;
    /// Why it is canceled, or empty.
    std::string cancellation;
  };

  /// When a rule has last been unable to fire, as far as this site knows.
  struct RuleStatus {
    std::optional<state::DisarmedPeriod> disarmed_period;
    /// The latest compiled version in which it is disabled or dropped, and a message for that.
    program::CatalogVersion inactive_version = 0;
    std::string inactivity;

    bool operator==(const RuleStatus&) const = default;
  };

  struct RuleSteps {
    RuleStatus status;
    absl::btree_set<StepKey> keys;
  };

  [[nodiscard]] RuleStatus get_rule_status(program::RuleId rule) const;
  /// Returns an empty text unless `rule`, which has `status`, cancels `step`.
  [[nodiscard]] std::string describe_cancellation(const Step& step,
                                                  const program::AncestorRule& rule,
                                                  const RuleStatus& status) const;
  void add_step(StepKey key, Step step);
  Step take_step(StepKey key);
  void cancel_inactive_steps();
  /// Hands steps over to the requested sites that have returned.
  void move_steps();
  void finish_step(StepKey key);

  site::LeaderContext& context_;
  const CatalogCache& catalogs_;
  FiringFactory& firings_;
  Coordinator& coordinator_;
  /// The log had this version when the term began. An older one may have replaced procedures.
  program::CatalogVersion min_catalog_version_ = context_.state.catalog.get_version();
  absl::btree_map<StepKey, Step> steps_;
  /// For each rule that can cancel a step.
  absl::btree_map<program::RuleId, RuleSteps> steps_by_rule_;
  /// By Step::requested_site.
  absl::btree_map<SiteId, absl::btree_set<StepKey>> keys_by_site_;
  MonotonicTime next_move_at_;
  std::size_t byte_count_ = 0;
  /// The arming sequence and the catalog version of the last cancel_inactive_steps(). The steps
  /// that precede the first one are inherited.
  std::optional<std::pair<std::uint64_t, program::CatalogVersion>> checked_versions_;
};

}  // namespace firmdb::txn
