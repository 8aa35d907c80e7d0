// Keeps a storm of firings from delaying readings or exhausting memory: docs/overload.md. A firing
// costs several log records even if it is refused, so one that would get no credit is not made.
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
  [[nodiscard]] const txn::Admission& get_admission() const { return admission_; }
  [[nodiscard]] std::chrono::nanoseconds get_credit_time() const {
    return admission_.get_credits().get_credit_time();
  }
  /// Call it in each poll, with the readings that remain to be stored.
  void update_backlog(const TableBacklogs& backlog);

  /// Whether readings have waited long enough for more critical ones to overtake them.
  [[nodiscard]] bool is_delayed() const { return is_delayed_; }
  /// Whether a firing of `criticality` has just been skipped for overload, while readings wait.
  [[nodiscard]] bool is_skipping(Criticality criticality) const {
    return has_backlog_ && context_.node.now.monotonic < skipping_until_[criticality];
  }

  enum class Work : std::uint8_t { kFiring, kProbe };
  /// Whether `work` of `rule` for `cells`, the sample of `key` in `table`, is skipped. The caller
  /// then changes no episode, so a later sample fires the rule.
  bool try_skip_firing(const program::Rule& rule, const program::Table& table,
                       const program::Datum* cells, ByteView key, Work work);
  /// The same for a new episode that exceeds the memory of episodes. `unapplied_count` episodes
  /// may have been opened that the state does not have yet.
  bool try_skip_episode(const program::Rule& rule, const program::Datum* cells,
                        std::size_t unapplied_count);
  /// The same for a firing in an open episode, which can store its idempotency keys there.
  bool try_skip_keys(const program::Rule& rule, const program::Datum* cells);
  /// Accounts for the size of a logged `firing`, which try_skip_firing() does not know.
  void charge_arguments(const state::Firing& firing);
  /// The caller records their outcomes after each event.
  SkippedFirings& get_skipped_firings() { return skipped_firings_; }

 private:
  [[nodiscard]] bool has_long_queue(program::RuleId rule, Criticality criticality) const;
  /// Returns false if a firing of `rule` would get no credit in time, or would fill the log.
  bool try_charge_firing(const program::Rule& rule, const program::Table& table,
                         const program::Datum* cells, Criticality criticality);
  /// `extra_share` is added to the criticality of `rule`.
  bool try_skip_growth(const program::Rule& rule, const program::Datum* cells,
                       std::size_t episode_count, Criticality extra_share);
  /// Counts a firing of `rule`. Returns whether the rule has had few in the present window and the
  /// previous one.
  bool is_rare_rule(program::RuleId rule);

  site::LeaderContext& context_;
  const txn::Admission& admission_;
  std::uint64_t work_limit_ = 0;
  bool has_backlog_ = false;
  /// The backlog has not been empty since it was over kMinBacklogDelay old.
  bool is_delayed_ = false;
  /// By criticality: when credits will have served the firings at or above it that were made while
  /// readings waited, wherever they run.
  std::array<MonotonicTime, kMaxCriticality + 1> busy_until_{};
  std::array<MonotonicTime, kMaxCriticality + 1> skipping_until_{};
  /// By rule, the firings in excess in the present and the previous window.
  absl::flat_hash_map<program::RuleId, int> firing_counts_;
  absl::flat_hash_map<program::RuleId, int> previous_firing_counts_;
  /// The rules that have logged long arguments since the log was last fully applied.
  absl::flat_hash_set<program::RuleId> long_argument_rules_;
  int rare_firing_count_ = 0;
  MonotonicTime window_end_;
  SkippedFirings skipped_firings_;
};

}  // namespace firmdb::rules
