#include "rules/firing_limiter.h"

#include "program/triggers.h"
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
/// At this multiple of those delays, not even a sample's first new episode fires.
constexpr int kSaturationFactor = 3;
constexpr Duration kSaturationHoldTime = std::chrono::milliseconds(100);
/// A poll makes more firings than it runs tasks, so a storm fills the run queue and is shed there.
constexpr std::uint64_t kFiringsPerTask = 2;
constexpr std::uint64_t kMinWorkLimit = 16;
/// A rule that fires rarely does not cause the storm, and its event may not recur.
constexpr Duration kAllowanceWindow = std::chrono::milliseconds(100);
constexpr int kAllowancePerRule = 8;
constexpr int kTotalAllowance = 1024;

}  // namespace

Criticality evaluate_criticality(const program::Rule& rule, const program::Datum* cells) {
  return program::evaluate_rule_criticality(rule, cells).value_or(kDefaultRuleCriticality);
}

FiringLimiter::FiringLimiter(site::LeaderContext& context, const txn::Admission& admission)
    : context_(context), admission_(admission) {
  set_task_limit(sched::PollBudget::kMaxWorkCount);
}

void FiringLimiter::set_task_limit(std::uint64_t task_limit) {
  work_limit_ = std::max(kFiringsPerTask * task_limit, kMinWorkLimit);
}

void FiringLimiter::update_backlog(const TableBacklogs& backlog) {
  const MonotonicTime now = context_.node.now.monotonic;
  has_backlog_ = !backlog.empty();
  if (!has_backlog_ && now >= slow_until_ && !storm_rules_.empty()) {
    storm_rules_.clear();
  }
  is_delayed_ = has_backlog_ && (is_delayed_ || backlog.get_delay(now) > kMinBacklogDelay);
  for (Criticality criticality = 0; is_delayed_ && criticality <= kMaxCriticality; ++criticality) {
    const bool is_top = criticality >= context_.queue.get_top_criticality();
    const Duration max_delay = kMaxBacklogDelay + (criticality * (is_top ? kTopDelayPerCriticality
                                                                         : kDelayPerCriticality));
    const Duration delay = backlog.get_delay(criticality, now);
    if (delay > max_delay) {
      excess_until_[criticality] = now + kExcessHoldTime;
    }
    if (delay > kSaturationFactor * max_delay) {
      saturated_until_[criticality] = now + kSaturationHoldTime;
      slow_until_ = now + kExcessHoldTime;
    }
  }
}

bool FiringLimiter::try_use_allowance(program::RuleId rule, bool needs_quiet_rule) {
  if (const MonotonicTime now = context_.node.now.monotonic; now >= window_end_) {
    if (now >= window_end_ + kAllowanceWindow) {
      firing_counts_.clear();
    }
    window_end_ = now + kAllowanceWindow;
    previous_firing_counts_ = std::exchange(firing_counts_, {});
    total_allowed_count_ = 0;
  }
  if (++firing_counts_[rule] > kAllowancePerRule || total_allowed_count_ == kTotalAllowance ||
      (needs_quiet_rule && previous_firing_counts_[rule] > kAllowancePerRule)) {
    return false;
  }
  ++total_allowed_count_;
  return true;
}

bool FiringLimiter::try_skip_firing(const program::Rule& rule, const program::Datum* cells,
                                    ByteView key, Timestamp version, Work work) {
  const bool may_skip =
      has_backlog_ || (context_.node.now.monotonic < slow_until_ &&
                       storm_rules_.contains(rule.id) && skipped_firings_.has_skipped(key));
  if (!may_skip || rule.event != program::RuleEvent::kReading) {
    return false;
  }
  const Criticality criticality = evaluate_criticality(rule, cells);
  // A local firing that is skipped while others are refused would only have displaced one.
  const bool is_excess = context_.node.now.monotonic < excess_until_[criticality] ||
                         (is_delayed_ && admission_.is_refusing_rules(criticality) &&
                          !program::has_remote_action(rule, cells, context_.get_site()));
  if (!is_excess || try_use_allowance(rule.id, is_saturated(criticality))) {
    return false;
  }
  if (work == Work::kFirstFiring && !rule.is_shadow && !is_saturated(criticality) &&
      (version != exempt_version_ || criticality > exempt_criticality_)) {
    exempt_version_ = version;
    exempt_criticality_ = criticality;
    return false;
  }
  context_.node.metrics.increment(site::Counter::kSkippedFirings);
  storm_rules_.insert(rule.id);
  if (work != Work::kProbe) {
    skipped_firings_.add_firing(rule, criticality, Reason::kOverload);
  }
  return true;
}

bool FiringLimiter::try_skip_episode(const program::Rule& rule, const program::Datum* cells,
                                     std::size_t unapplied_count) {
  return try_skip_growth(rule, cells, unapplied_count + 1, 0);
}

// With the next criticality's share, new episodes alone cannot stop the retries of open ones.
bool FiringLimiter::try_skip_keys(const program::Rule& rule, const program::Datum* cells) {
  return rule.repeat == program::RepeatPolicy::kUntilCommitted &&
         try_skip_growth(rule, cells, 0, 1);
}

bool FiringLimiter::try_skip_growth(const program::Rule& rule, const program::Datum* cells,
                                    std::size_t episode_count, Criticality extra_share) {
  const site::MemoryLimit& limit = context_.memory_limit;
  // A timer rule has one episode.
  if (limit.admits_episodes(episode_count, extra_share) || rule.event == program::RuleEvent::kTimer)
      [[likely]] {
    return false;
  }
  const Criticality criticality = evaluate_criticality(rule, cells);
  // A rule in shadow mode must not take the memory of one that acts.
  if (!rule.is_shadow && limit.admits_episodes(episode_count, criticality + extra_share)) {
    return false;
  }
  context_.node.metrics.increment(site::Counter::kSkippedFirings);
  skipped_firings_.add_firing(rule, criticality, Reason::kLimitExceeded);
  return true;
}

}  // namespace firmdb::rules
