// Keeps a storm of firings from delaying readings or exhausting memory: docs/overload.md. A firing
// costs several log records even if it is refused, so the least critical ones are skipped.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "rules/skipped_firings.h"
#include "rules/table_backlogs.h"
#include "txn/admission.h"

namespace firmdb::rules {

using program::kDefaultRuleCriticality;

Criticality evaluate_criticality(const program::Rule& rule, const program::Datum* cells);

class FiringLimiter {
 public:
  FiringLimiter(site::LeaderContext& context, const txn::Admission& admission);

  /// `task_limit` is the present limit of the leader's sched::PollBudget.
  void set_task_limit(std::uint64_t task_limit);
  /// The NodeContext::work_count that a poll spends on each source of events. A firing counts 1.
  [[nodiscard]] std::uint64_t get_work_limit() const { return work_limit_; }
  /// Call it in each poll, with the readings that remain to be stored.
  void update_backlog(const TableBacklogs& backlog);

  /// Whether readings have waited long enough for more critical ones to overtake them.
  [[nodiscard]] bool is_delayed() const { return is_delayed_; }
  /// Whether the site lacks the CPU time even for one firing of `criticality` in each sample.
  [[nodiscard]] bool is_saturated(Criticality criticality) const {
    return has_backlog_ && context_.node.now.monotonic < saturated_until_[criticality];
  }

  enum class Work : std::uint8_t { kFirstFiring, kRepeat, kProbe };
  /// Whether `work` of `rule` for `cells`, the sample of `key` with timestamp `version`, is
  /// skipped. The caller then changes no episode, so a later sample fires the rule.
  bool try_skip_firing(const program::Rule& rule, const program::Datum* cells, ByteView key,
                       Timestamp version, Work work);
  /// The same for a new episode that exceeds the memory of episodes. `unapplied_count` episodes
  /// may have been opened that the state does not have yet.
  bool try_skip_episode(const program::Rule& rule, const program::Datum* cells,
                        std::size_t unapplied_count);
  /// The same for a firing in an open episode, which can store its idempotency keys there.
  bool try_skip_keys(const program::Rule& rule, const program::Datum* cells);
  /// The caller records their outcomes after each event.
  SkippedFirings& get_skipped_firings() { return skipped_firings_; }

 private:
  /// `extra_share` is added to the criticality of `rule`.
  bool try_skip_growth(const program::Rule& rule, const program::Datum* cells,
                       std::size_t episode_count, Criticality extra_share);
  /// Counts a firing of `rule`. Returns whether the rule has had few in the present window, and
  /// with `needs_quiet_rule` also in the previous one.
  bool try_use_allowance(program::RuleId rule, bool needs_quiet_rule);

  site::LeaderContext& context_;
  const txn::Admission& admission_;
  std::uint64_t work_limit_ = 0;
  bool has_backlog_ = false;
  /// The backlog has not been empty since it was over kMinBacklogDelay old.
  bool is_delayed_ = false;
  /// By criticality: until when its firings count as the cause of a delay.
  std::array<MonotonicTime, kMaxCriticality + 1> excess_until_{};
  std::array<MonotonicTime, kMaxCriticality + 1> saturated_until_{};
  /// After a saturation, firings in excess are skipped until then even if no reading waits, but
  /// only those of `storm_rules_` for a sensor whose previous sample had a skip.
  MonotonicTime slow_until_;
  /// The rules that were skipped for overload since no reading waited and `slow_until_` had passed.
  absl::flat_hash_set<program::RuleId> storm_rules_;
  /// The last firing that was not skipped because it was the first of its sample.
  Timestamp exempt_version_{};
  Criticality exempt_criticality_ = 0;
  /// By rule, the firings that have asked for its allowance in the present and the previous window.
  absl::flat_hash_map<program::RuleId, int> firing_counts_;
  absl::flat_hash_map<program::RuleId, int> previous_firing_counts_;
  int total_allowed_count_ = 0;
  MonotonicTime window_end_;
  SkippedFirings skipped_firings_;
};

}  // namespace firmdb::rules
