#include "rules/firing_limiter.h"

#include "program/triggers.h"
#include "sched/poll_budget.h"

namespace firmdb::rules {
namespace {

/// Readings that wait for less than this are only a batch.
constexpr Duration kMinBacklogDelay = std::chrono::milliseconds(5);
/// No run queue defers the messages and records of a firing for another site, so such firings may
/// take only a part of the time.
constexpr std::size_t kCreditsPerHandoff = 3;
/// A poll makes more firings than it runs tasks, so a storm fills the run queue and is shed there.
constexpr std::uint64_t kFiringsPerTask = 2;
constexpr std::uint64_t kMinWorkLimit = 16;
/// A rule that fires rarely does not cause the storm, and its event may not recur.
constexpr Duration kRarityWindow = std::chrono::milliseconds(100);
constexpr int kMaxRareFiringsPerRule = 8;
constexpr int kMaxRareFirings = 1024;
/// Credits count firings, so they do not bound the log's bytes for arguments of this size.
constexpr std::size_t kMinLongArgumentBytes = 4096;
/// One poll logs at most 24 KiB of such arguments, plus one sample's: journal/long-arguments.md.
constexpr std::size_t kArgumentBytesPerWorkUnit = 256;
/// The unapplied bytes of the log above which such firings are skipped. It starts where tasks below
/// the top class stop, and stays under the 2 MiB at which the top class stops.
constexpr std::size_t kMaxLogBacklogBytes = std::size_t{256} << 10U;
constexpr std::size_t kLogBacklogBytesPerCriticality = std::size_t{96} << 10U;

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
  has_backlog_ = !backlog.empty();
  is_delayed_ = has_backlog_ &&
                (is_delayed_ || backlog.get_delay(context_.node.now.monotonic) > kMinBacklogDelay);
  if (!long_argument_rules_.empty() && context_.log.get_unapplied_bytes() == 0) {
    long_argument_rules_.clear();
  }
}

void FiringLimiter::charge_arguments(const state::Firing& firing) {
  const std::size_t byte_count =
      firing.description.size() + (firing.contingency ? firing.contingency->description.size() : 0);
  if (byte_count >= kMinLongArgumentBytes) [[unlikely]] {
    long_argument_rules_.insert(firing.lineage.root_rule);
    context_.node.work_count += byte_count / kArgumentBytesPerWorkUnit;
  }
}

bool FiringLimiter::is_rare_rule(program::RuleId rule) {
  if (const MonotonicTime now = context_.node.now.monotonic; now >= window_end_) {
    if (now >= window_end_ + kRarityWindow) {
      firing_counts_.clear();
    }
    window_end_ = now + kRarityWindow;
    previous_firing_counts_ = std::exchange(firing_counts_, {});
    rare_firing_count_ = 0;
  }
  if (++firing_counts_[rule] > kMaxRareFiringsPerRule || rare_firing_count_ == kMaxRareFirings ||
      previous_firing_counts_[rule] > kMaxRareFiringsPerRule) {
    return false;
  }
  ++rare_firing_count_;
  return true;
}

bool FiringLimiter::try_charge_firing(const program::Rule& rule, const program::Table& table,
                                      const program::Datum* cells, Criticality criticality) {
  const MonotonicTime now = context_.node.now.monotonic;
  const MonotonicTime free_at =
      busy_until_[criticality] -
      sched::get_max_wait(rule.constant_deadline.value_or(table.valid_for));
  const bool lacks_log_space =
      long_argument_rules_.contains(rule.id) &&
      context_.log.get_unapplied_bytes() >
          kMaxLogBacklogBytes + (criticality * kLogBacklogBytesPerCriticality);
  if ((free_at > now || lacks_log_space || admission_.is_rule_overdue(rule.id, criticality)) &&
      !is_rare_rule(rule.id)) {
    return false;
  }
  const std::size_t credit_count = program::has_remote_action(rule, cells, context_.get_site())
                                       ? kCreditsPerHandoff
                                       : admission_.count_credits(rule.id);
  const auto cost = std::chrono::ceil<Duration>(credit_count * get_credit_time());
  for (MonotonicTime& busy_until : std::span(busy_until_).first(criticality + 1)) {
    // Invariant: a storm's effect ends within a second of its last firing.
    busy_until = std::min(std::max(busy_until, now) + cost,
                          now + sched::kMaxWaitTime + sched::CreditPool::kEpochLength);
  }
  return true;
}

// EventThrottle keeps a queue of about half as many waiters.
bool FiringLimiter::has_long_queue(program::RuleId rule, Criticality criticality) const {
  return admission_.has_waiting_firing(rule, criticality) &&
         (admission_.count_waiters(criticality) * admission_.count_credits(rule) >
              admission_.get_credits().get_limit() ||
          admission_.is_rule_overdue(rule, criticality));
}

bool FiringLimiter::try_skip_firing(const program::Rule& rule, const program::Table& table,
                                    const program::Datum* cells, ByteView key, Work work) {
  const bool is_expiry = rule.event == program::RuleEvent::kExpiry;
  if (!is_expiry && (rule.event != program::RuleEvent::kReading ||
                     (!is_delayed_ && !skipped_firings_.has_skipped(key)))) {
    return false;
  }
  const MonotonicTime now = context_.node.now.monotonic;
  const Criticality criticality = rule.is_shadow ? 0 : evaluate_criticality(rule, cells);
  // An expiry event recurs only after valid_for, which the top class must not wait for.
  if ((is_expiry &&
       (context_.node.policy.is_top(criticality) || !has_long_queue(rule.id, criticality))) ||
      try_charge_firing(rule, table, cells, criticality)) {
    return false;
  }
  skipping_until_[criticality] = now + sched::CreditPool::kEpochLength;
  context_.node.metrics.increment(site::Counter::kSkippedFirings);
  if (work != Work::kProbe) {
    skipped_firings_.add_firing(rule, evaluate_criticality(rule, cells), Reason::kOverload);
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
