// Keeps a storm of firings from delaying readings: docs/overload.md. A firing costs several log
// records even if it is refused, so while readings wait, one that would be refused is skipped.
#pragma once

#include "txn/admission.h"

namespace firmdb::rules {

class FiringLimiter {
 public:
  FiringLimiter(site::LeaderContext& context, const txn::Admission& admission);

  /// `task_limit` is the present limit of the leader's sched::PollBudget.
  void set_task_limit(std::uint64_t task_limit);
  /// The NodeContext::work_count that a poll spends on each source of events. A firing counts 1.
  [[nodiscard]] std::uint64_t get_work_limit() const { return work_limit_; }
  /// Call it in each poll, with whether readings remain to be stored.
  void update_backlog(bool has_backlog);

  /// Whether the firing or probe of `rule` for `row`, the sample with timestamp `version`, is
  /// skipped. The caller then changes no episode, so a later sample fires the rule.
  /// `starts_episode` is false for a repeat or a probe.
  bool try_skip_firing(const program::Rule& rule, const Row& row, Timestamp version,
                       bool starts_episode);

 private:
  site::LeaderContext& context_;
  const txn::Admission& admission_;
  std::uint64_t work_limit_ = 0;
  /// Since when the backlog has not been empty.
  std::optional<MonotonicTime> backlog_since_;
  /// The last firing that was not skipped although its criticality is refused.
  Timestamp exempt_version_{};
  Criticality exempt_criticality_ = 0;
};

}  // namespace firmdb::rules
