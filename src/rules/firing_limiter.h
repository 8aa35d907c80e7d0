// Keeps a storm of firings from delaying readings: docs/overload.md. A firing costs several log
// records even if it is refused, so while readings wait, the least critical ones are skipped.
#pragma once

#include "rules/reading_backlog.h"
#include "txn/admission.h"

namespace firmdb::rules {

class FiringLimiter {
 public:
  FiringLimiter(site::LeaderContext& context, const txn::Admission& admission);

  /// `task_limit` is the present limit of the leader's sched::PollBudget.
  void set_task_limit(std::uint64_t task_limit);
  /// The NodeContext::work_count that a poll spends on each source of events. A firing counts 1.
  [[nodiscard]] std::uint64_t get_work_limit() const { return work_limit_; }
  /// Call it in each poll, with the readings that remain to be stored.
  void update_backlog(const ReadingBacklog& backlog);

  /// Whether the firing or probe of `rule` for `row`, the sample with timestamp `version`, is
  /// skipped. The caller then changes no episode, so a later sample fires the rule.
  /// `starts_episode` is false for a repeat or a probe.
  bool try_skip_firing(const program::Rule& rule, const Row& row, Timestamp version,
                       bool starts_episode);

 private:
  /// Counts a firing of `rule`. Returns whether the rule has had few in the present window.
  bool try_use_allowance(program::RuleId rule);

  site::LeaderContext& context_;
  const txn::Admission& admission_;
  std::uint64_t work_limit_ = 0;
  /// For each poll that added readings which still wait: the backlog's end sequence, and the time.
  std::deque<std::pair<std::uint64_t, MonotonicTime>> arrivals_;
  /// The backlog has not been empty since it was over kMinBacklogDelay old.
  bool is_delayed_ = false;
  /// By criticality: until when its firings count as the cause of a delay.
  std::array<MonotonicTime, kMaxCriticality + 1> excess_until_{};
  /// The last firing that was not skipped because it was the first of its sample.
  Timestamp exempt_version_{};
  Criticality exempt_criticality_ = 0;
  /// By rule, the firings of the present window that its allowance has covered.
  absl::flat_hash_map<program::RuleId, int> allowed_counts_;
  int total_allowed_count_ = 0;
  MonotonicTime window_end_;
};

}  // namespace firmdb::rules
