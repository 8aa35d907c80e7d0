#include "rules/firing_limiter.h"

#include "program/triggers.h"
#include "rules/episode_tracker.h"
#include "sched/poll_budget.h"

namespace firmdb::rules {
namespace {

constexpr Duration kMaxBacklogTime = std::chrono::milliseconds(5);
/// A poll makes more firings than it runs tasks, so a storm fills the run queue and is shed there.
constexpr std::uint64_t kFiringsPerTask = 2;
constexpr std::uint64_t kMinWorkLimit = 16;

}  // namespace

FiringLimiter::FiringLimiter(site::LeaderContext& context, const txn::Admission& admission)
    : context_(context), admission_(admission) {
  set_task_limit(sched::PollBudget::kMaxWorkCount);
}

void FiringLimiter::set_task_limit(std::uint64_t task_limit) {
  work_limit_ = std::max(kFiringsPerTask * task_limit, kMinWorkLimit);
}

void FiringLimiter::update_backlog(bool has_backlog) {
  backlog_since_ = has_backlog ? std::optional(backlog_since_.value_or(context_.node.now.monotonic))
                               : std::nullopt;
}

bool FiringLimiter::try_skip_firing(const program::Rule& rule, const Row& row, Timestamp version,
                                    bool starts_episode) {
  if (rule.event != program::RuleEvent::kReading || !backlog_since_ ||
      context_.node.now.monotonic - *backlog_since_ <= kMaxBacklogTime ||
      !admission_.is_refusing_rules(0)) {
    return false;
  }
  program::Trigger trigger;
  // An action that fails still has the criticality of its contingency.
  std::ignore = evaluate_rule_action(rule, row, context_.node.get_site_count(), trigger);
  const Criticality criticality = trigger.criticality.value_or(kDefaultRuleCriticality);
  if (!admission_.is_refusing_rules(criticality)) {
    return false;
  }
  // A sample's most critical new episode always has an outcome.
  if (starts_episode && (version != exempt_version_ || criticality > exempt_criticality_)) {
    exempt_version_ = version;
    exempt_criticality_ = criticality;
    return false;
  }
  context_.node.metrics.increment(site::Counter::kSkippedFirings);
  return true;
}

}  // namespace firmdb::rules
