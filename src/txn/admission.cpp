#include "txn/admission.h"

#include <fmt/format.h>

#include "txn/coordinator.h"

namespace firmdb::txn {

namespace {

using namespace std::chrono_literals;

/// A firing is held for at most this fraction of its time, which leaves the rest to its children.
constexpr int kHoldTimeDivisor = 3;
/// Held firings start gradually, because their children load the site only a round trip later.
constexpr Duration kBacklogStartInterval = 100us;
constexpr int kMaxBacklogStartsPerPoll = 4;
constexpr std::size_t kMaxOvertakenTasks = 256;
/// Longer than the pause between two refusals while a queue drains and fills again.
constexpr Duration kRefusalHoldTime = 100ms;

}  // namespace

void Admission::admit_firing(state::Firing firing, Criticality criticality, WallTime deadline) {
  if (criticality >= get_level()) {
    coordinator_.start_firing(firing, {criticality});
    return;
  }
  const MonotonicTime now = context_.node.now.monotonic;
  const Duration time_left = deadline - firing.get_contingency_reserve() - context_.node.now.wall;
  if (const auto displaced = backlog_.add_entry({std::move(firing), criticality, now},
                                                now + (time_left / kHoldTimeDivisor))) {
    refuse_firing(*displaced);
  }
}

void Admission::impose_demand(const TransactionId& id, const state::Demand& demand) {
  auto held = backlog_.take_entry_if([&](const auto& firing) { return firing.id == id; });
  if (held && demand.is_superseded) {
    coordinator_.start_firing(held->work, {context_.node.policy.top_criticality, true});
  } else if (held) {
    const WallTime deadline = context_.node.steps.rebase_time(held->work.decode_info().deadline,
                                                              held->work.lineage.step_offset);
    admit_firing(std::move(held->work), std::max(held->criticality, demand.criticality), deadline);
  }
}

void Admission::record_refusal(const TransactionId& id, Criticality criticality, Error error) {
  state::Verdict verdict = state::make_overload_verdict(context_.node.now.wall);
  verdict.error = std::move(error);
  context_.node.metrics.count_outcome({.id = id, .criticality = criticality}, verdict);
  context_.node.metrics.count_rule_outcome(criticality, verdict.error.reason, 0);
  context_.log.append_record(state::FinishRecord{id, std::move(verdict)});
}

void Admission::refuse_firing(const FiringBacklog::Entry& entry) {
  record_refusal(entry.work.id, entry.criticality, {Reason::kOverload});
  context_.load.record_refused_firing(entry.criticality, context_.node.now.monotonic);
  record_rule_refusal(entry.criticality);
}

void Admission::shed_transaction(Transaction& transaction) {
  if (transaction.ticket.is_rule_root) {
    record_rule_refusal(transaction.get_criticality());
  }
  coordinator_.refuse_transaction(transaction, {Reason::kOverload});
}

void Admission::record_rule_refusal(Criticality criticality) {
  std::fill_n(refusing_until_.begin(), std::min(criticality, kMaxCriticality) + 1,
              context_.node.now.monotonic + kRefusalHoldTime);
}

MonotonicTime Admission::poll() {
  if (backlog_.size() == 0) {
    return MonotonicTime::max();
  }
  const MonotonicTime now = context_.node.now.monotonic;
  const MonotonicTime next_expiry =
      backlog_.remove_expired(now, [&](const auto& entry) { refuse_firing(entry); });
  next_backlog_start_at_ = std::max(next_backlog_start_at_,
                                    now - ((kMaxBacklogStartsPerPoll - 1) * kBacklogStartInterval));
  while (backlog_.size() > 0 && backlog_.get_max_criticality() >= get_level()) {
    if (next_backlog_start_at_ > now) {
      return std::min(next_expiry, next_backlog_start_at_);
    }
    next_backlog_start_at_ += kBacklogStartInterval;
    const FiringBacklog::Entry entry = backlog_.take_next_entry();
    coordinator_.start_firing(entry.work, {entry.criticality});
  }
  return next_expiry;
}

void Admission::submit_transaction(Transaction& transaction) {
  const TransactionInfo& info = transaction.info;

  if (info.depth > kMaxCascadeDepth || transaction.lineage.descendant_budget < 0) {
    coordinator_.refuse_transaction(
        transaction,
        {Reason::kLimitExceeded,
         fmt::format("the cascade exceeds {} generations or its share of {} descendants",
                     kMaxCascadeDepth, kMaxDescendants)});
  } else if (transaction.ticket.is_rule_root && info.deadline <= context_.node.now.wall) {
    // A replayed feed causes many of these. Each outcome shares the entry of its reading.
    execution_.set_initial_control_point(transaction);
    coordinator_.refuse_transaction(transaction, {Reason::kDeadlineMissed});
  } else if (!context_.queue.has_capacity(transaction.get_criticality()) ||
             (transaction.is_new_root() && transaction.get_criticality() < get_level())) {
    shed_transaction(transaction);
  } else {
    enqueue_transaction(transaction);
  }
}

void Admission::enqueue_transaction(Transaction& transaction) {
  const TransactionInfo& info = transaction.info;
  transaction.stage = Stage::kQueued;
  if (!transaction.attempt.has_started) {
    execution_.set_initial_control_point(transaction);
  }
  // A rule's children may have earlier deadlines than its own transaction, so that one runs first.
  // In the top class, it also runs ahead of a moderate backlog of started work.
  const bool is_rule_root = transaction.ticket.is_rule_root;
  const bool is_new =
      transaction.is_new_root() &&
      (!is_rule_root || !context_.node.policy.is_top(transaction.get_criticality()) ||
       context_.queue.count_top_tasks() > kMaxOvertakenTasks);
  context_.queue.push_task(
      transaction.get_criticality(),
      is_rule_root && context_.load.expects_children() ? info.event_time : info.deadline,
      context_.node.now.monotonic,
      [this, queued = &transaction] {
        // The memory outlives the transaction, and is idle while it is free.
        if (queued->stage == Stage::kQueued) {
          execution_.run_transaction(*queued);
        }
      },
      is_new ? sched::Progress::kNew : sched::Progress::kStarted);
}

// Running it now would spend CPU on a transaction that is unlikely to finish.
bool Admission::try_refuse_overdue_root(Transaction& transaction) {
  if (transaction.stage != Stage::kQueued || !transaction.is_new_root() ||
      get_level() <= transaction.get_criticality()) {
    return false;
  }
  const WallTime now = context_.node.now.wall;
  if (now < transaction.control_point &&
      now - transaction.timeline.started_at <=
          std::max(transaction.info.deadline - now, sched::kMaxQueueDelay)) {
    return false;
  }
  shed_transaction(transaction);
  return true;
}

bool Admission::check_shard(Transaction& transaction, ShardId shard, bool is_sheddable) {
  // A transaction with much time left may outlast a short silence.
  constexpr Duration kMaxToleratedOutage = std::chrono::seconds(1);
  const Duration time_left = transaction.info.deadline - context_.node.now.wall;
  if (context_.router.get_outage(shard) >
      std::clamp(time_left / 2, Duration(), kMaxToleratedOutage)) {
    coordinator_.refuse_transaction(
        transaction, {Reason::kSiteUnreachable, fmt::format("site {} is unreachable", shard)});
    return false;
  }
  if (is_sheddable &&
      transaction.attempt.header.criticality < context_.router.get_admission_level(shard)) {
    coordinator_.refuse_transaction(transaction, {Reason::kOverload});
    return false;
  }
  return true;
}

}  // namespace firmdb::txn
