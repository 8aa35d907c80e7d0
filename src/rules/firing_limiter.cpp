#include "rules/firing_limiter.h"

#include "program/triggers.h"
#include "rules/episode_tracker.h"
#include "sched/poll_budget.h"

namespace firmdb::rules {
namespace {

/// A refusal causes no skipping before a reading has waited this long.
constexpr Duration kMinBacklogDelay = std::chrono::milliseconds(5);
/// Beyond these delays, a criticality is skipped although none of its firings is refused. They may
/// run at other sites, or fail before admission. The less critical ones are skipped first.
constexpr Duration kMaxBacklogDelay = std::chrono::milliseconds(15);
constexpr Duration kDelayPerCriticality = std::chrono::milliseconds(2);
constexpr Duration kTopDelayPerCriticality = std::chrono::milliseconds(6);
constexpr Duration kExcessHoldTime = std::chrono::seconds(1);
/// A poll makes more firings than it runs tasks, so a storm fills the run queue and is shed there.
constexpr std::uint64_t kFiringsPerTask = 2;
constexpr std::uint64_t kMinWorkLimit = 16;
/// A rule that fires rarely does not cause the storm, and its event may not recur.
constexpr Duration kAllowanceWindow = std::chrono::milliseconds(100);
constexpr int kAllowancePerRule = 8;
constexpr int kTotalAllowance = 1024;

}  // namespace

FiringLimiter::FiringLimiter(site::LeaderContext& context, const txn::Admission& admission)
    : context_(context), admission_(admission) {
  set_task_limit(sched::PollBudget::kMaxWorkCount);
}

void FiringLimiter::set_task_limit(std::uint64_t task_limit) {
  work_limit_ = std::max(kFiringsPerTask * task_limit, kMinWorkLimit);
}

void FiringLimiter::update_backlog(const ReadingBacklog& backlog) {
  if (backlog.empty()) [[likely]] {
    arrivals_.clear();
    is_delayed_ = false;
    return;
  }
  const MonotonicTime now = context_.node.now.monotonic;
  if (arrivals_.empty() || arrivals_.back().first < backlog.get_end_sequence()) {
    arrivals_.emplace_back(backlog.get_end_sequence(), now);
  }
  while (arrivals_.front().first <= backlog.get_first_sequence()) {
    arrivals_.pop_front();
  }
  const Duration delay = now - arrivals_.front().second;
  is_delayed_ = is_delayed_ || delay > kMinBacklogDelay;
  for (Criticality criticality = 0; criticality <= kMaxCriticality; ++criticality) {
    const bool is_top = criticality >= context_.queue.get_top_criticality();
    if (delay > kMaxBacklogDelay +
                    (criticality * (is_top ? kTopDelayPerCriticality : kDelayPerCriticality))) {
      excess_until_[criticality] = now + kExcessHoldTime;
    }
  }
}

bool FiringLimiter::try_use_allowance(program::RuleId rule) {
  if (const MonotonicTime now = context_.node.now.monotonic; now >= window_end_) {
    window_end_ = now + kAllowanceWindow;
    allowed_counts_.clear();
    total_allowed_count_ = 0;
  }
  if (total_allowed_count_ == kTotalAllowance || allowed_counts_[rule] == kAllowancePerRule) {
    return false;
  }
  ++allowed_counts_[rule];
  ++total_allowed_count_;
  return true;
}

bool FiringLimiter::try_skip_firing(const program::Rule& rule, const Row& row, Timestamp version,
                                    bool starts_episode) {
  if (arrivals_.empty() || rule.event != program::RuleEvent::kReading) {
    return false;
  }
  program::Trigger trigger;
  // An action that fails still has the criticality of its contingency.
  std::ignore = evaluate_rule_action(rule, row, context_.node.get_site_count(), trigger);
  const Criticality criticality = trigger.criticality.value_or(kDefaultRuleCriticality);
  // A local firing that is skipped while others are refused would only have displaced one.
  const bool is_refused = is_delayed_ &&
                          trigger.site.value_or(context_.get_site()) == context_.get_site() &&
                          admission_.is_refusing_rules(criticality);
  if ((!is_refused && context_.node.now.monotonic >= excess_until_[criticality]) ||
      try_use_allowance(rule.id)) {
    return false;
  }
  // A sample's most critical new episode always has an outcome.
  if (starts_episode && !rule.is_shadow &&
      (version != exempt_version_ || criticality > exempt_criticality_)) {
    exempt_version_ = version;
    exempt_criticality_ = criticality;
    return false;
  }
  context_.node.metrics.increment(site::Counter::kSkippedFirings);
  return true;
}

}  // namespace firmdb::rules
