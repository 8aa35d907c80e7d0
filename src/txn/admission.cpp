#include "txn/admission.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <cmath>

#include "txn/coordinator.h"

namespace firmdb::txn {

namespace {

using namespace std::chrono_literals;

/// Work waits for a credit for at most this share of its time, and at most kMaxWaitTime.
constexpr int kWaitTimeDivisor = 2;
constexpr Duration kMaxWaitTime = 1s;
/// A backlog that lasts this long is overload, and not the effect of a burst or a stall.
constexpr Duration kMaxBacklogAge = 2 * sched::kMaxQueueDelay;
/// Above this, the CPUs are better spent on the work that a contact cannot serve.
constexpr double kMaxIndependentShortage = 0.5;
constexpr int kMaxRefusalsPerPoll = 256;
constexpr double kFanOutSampleWeight = 0.125;
/// Longer than the pause between two refusals while a queue drains and fills again.
constexpr Duration kRefusalHoldTime = 100ms;

sched::SourceId get_source(const Transaction& transaction) {
  if (!transaction.client) {
    return transaction.lineage.root_rule;
  }
  // Rule ids have 32 bits. The simulator needs a hash that is the same in every process.
  const std::string& procedure = transaction.info.procedure;
  return XXH3_64bits_withSeed(procedure.data(), procedure.size(),
                              static_cast<std::uint64_t>(transaction.client->peer)) |
         TransactionId::kClientBit;
}

}  // namespace

Criticality Admission::get_rank(Criticality criticality) const {
  return context_.node.options.scheduling_policy == SchedulingPolicy::kCriticality
             ? std::min(criticality, kMaxCriticality)
             : 0;
}

bool Admission::has_free_credit(Criticality rank) const {
  return rank >= min_rank_ &&
         credits_.has_free_credit(rank, rank >= context_.queue.get_top_criticality(),
                                  context_.queue.count_tasks(rank));
}

bool Admission::can_start(Criticality criticality) const {
  const Criticality rank = get_rank(criticality);
  return rank > waiters_.get_max_criticality() && has_free_credit(rank);
}

void Admission::admit_firing(state::Firing firing, Criticality criticality, WallTime deadline) {
  if (can_start(criticality) || deadline <= context_.node.now.wall) {
    coordinator_.start_admitted_firing(firing, {criticality});
    return;
  }
  deadline -= firing.get_contingency_reserve();
  await_credit({.id = firing.id,
                .criticality = get_rank(criticality),
                .source = firing.lineage.root_rule,
                .work = WaitingFiring{std::move(firing), criticality}},
               deadline);
}

void Admission::await_credit(Waiters::Entry entry, WallTime deadline) {
  const Instant now = context_.node.now;
  const Duration max_wait = std::min((deadline - now.wall) / kWaitTimeDivisor, kMaxWaitTime);
  entry.queued_at = now.monotonic;
  entry.expires_at = now.monotonic + max_wait;
  // More critical work has taken every credit for longer than this one can wait.
  if (waiters_.get_backlog_age(entry.criticality + 1, now.monotonic) > max_wait) {
    refuse_waiter(entry);
  } else if (const auto displaced = waiters_.add_entry(std::move(entry))) {
    refuse_waiter(*displaced);
  }
}

void Admission::impose_demand(const TransactionId& id, const state::Demand& demand) {
  std::optional<Waiters::Entry> entry = waiters_.take_entry(id);
  if (!entry) {
    return;
  }
  auto& [firing, criticality] = *entry->work;
  if (demand.is_superseded) {
    coordinator_.start_admitted_firing(firing, {context_.node.policy.top_criticality, true});
    return;
  }
  const WallTime deadline =
      context_.node.steps.rebase_time(firing.decode_info().deadline, firing.lineage.step_offset);
  admit_firing(std::move(firing), std::max(criticality, demand.criticality), deadline);
}

void Admission::record_refusal(const TransactionId& id, Criticality criticality, Error error) {
  state::Verdict verdict = state::make_overload_verdict(context_.node.now.wall);
  verdict.error = std::move(error);
  context_.node.metrics.count_outcome({.id = id, .criticality = criticality}, verdict);
  context_.node.metrics.count_rule_outcome(criticality, verdict.error.reason, 0);
  context_.log.append_record(state::FinishRecord{id, std::move(verdict)});
}

Transaction& Admission::resume_transaction(const Waiters::Entry& entry) {
  Transaction& transaction = *coordinator_.find_transaction(entry.id);
  transaction.stage = Stage::kIdle;
  --waiting_transaction_count_;
  return transaction;
}

void Admission::cancel_wait(Transaction& transaction) {
  if (transaction.stage == Stage::kAwaitingCredit) {
    resume_transaction(*waiters_.take_entry(transaction.info.id));
  }
}

void Admission::refuse_waiter(const Waiters::Entry& entry) {
  if (entry.work) {
    record_refusal(entry.id, entry.work->criticality, {Reason::kOverload});
    record_rule_refusal(entry.work->criticality);
  } else {
    shed_transaction(resume_transaction(entry));
  }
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

void Admission::update_policy(std::chrono::nanoseconds work_cost) {
  const MonotonicTime now = context_.node.now.monotonic;
  const sched::RunQueue& queue = context_.queue;
  const double shortage = context_.node.network.get_cpu_shortage();
  const sched::AdmissionLevel contact_level = context_.router.get_max_admission_level();
  const Criticality top = queue.get_top_criticality();
  credits_.update_limits(now, work_cost, shortage);
  min_rank_ = shortage > kMaxIndependentShortage ? get_rank(std::min(contact_level, top)) : 0;

  const Duration max_age = kMaxBacklogAge + (2 * context_.node.recurring_stall_time);
  int backlog_rank = waiters_.get_max_criticality();
  while (backlog_rank >= 0 && waiters_.get_backlog_age(backlog_rank, now) <= max_age) {
    --backlog_rank;
  }
  // Other sites' work has started, so it precedes the waiting work of its criticality.
  const int queue_level = queue.get_overdue_level(now, max_age);
  context_.node.policy = controller_.update_policy(
      now,
      {.admission_level = static_cast<sched::AdmissionLevel>(
           std::max(backlog_rank + 1, std::min<int>(queue_level, top))),
       .remote_level = static_cast<sched::AdmissionLevel>(
           std::min<int>(std::max(backlog_rank, queue_level), top)),
       .contact_level = contact_level,
       .top_criticality = top,
       .recent_criticality = queue.get_recent_criticality(),
       .open_count = std::max(coordinator_.get_transaction_count() - waiting_transaction_count_,
                              credits_.count_held_credits(0)),
       .cpu_shortage = shortage});
}

MonotonicTime Admission::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  for (int count = 0; count < kMaxRefusalsPerPoll && waiters_.get_next_expiry() <= now; ++count) {
    refuse_waiter(*waiters_.take_expired_entry(now));
  }
  while (waiters_.size() > 0 && waiters_.get_next_expiry() > now &&
         has_free_credit(static_cast<Criticality>(waiters_.get_max_criticality()))) {
    const Waiters::Entry entry = waiters_.take_next_entry(now);
    if (entry.work) {
      coordinator_.start_admitted_firing(entry.work->firing, {entry.work->criticality});
    } else {
      enqueue_transaction(resume_transaction(entry));
    }
  }
  return waiters_.size() > 0 ? std::min(waiters_.get_next_expiry(), credits_.get_epoch_end())
                             : MonotonicTime::max();
}

void Admission::submit_transaction(Transaction& transaction, bool needs_credit) {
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
  } else if (needs_credit && !can_start(transaction.get_criticality())) {
    execution_.set_initial_control_point(transaction);
    transaction.stage = Stage::kAwaitingCredit;
    ++waiting_transaction_count_;
    await_credit({.id = info.id,
                  .criticality = get_rank(transaction.get_criticality()),
                  .source = get_source(transaction)},
                 info.deadline - transaction.get_contingency_reserve());
  } else if (!context_.queue.has_capacity(transaction.get_criticality())) {
    shed_transaction(transaction);
  } else {
    enqueue_transaction(transaction);
  }
}

void Admission::record_fan_out(const Transaction& root, std::size_t child_count) {
  const auto sample = static_cast<double>(child_count);
  if (child_count > 0 || fan_outs_.contains(root.lineage.root_rule)) {
    double& mean = fan_outs_.try_emplace(root.lineage.root_rule, sample).first->second;
    mean += kFanOutSampleWeight * (sample - mean);
  }
}

double Admission::get_fan_out(const Transaction& transaction) const {
  const auto found = transaction.ticket.is_rule_root ? fan_outs_.find(transaction.lineage.root_rule)
                                                     : fan_outs_.end();
  return found != fan_outs_.end() ? found->second : 0;
}

void Admission::enqueue_transaction(Transaction& transaction) {
  const TransactionInfo& info = transaction.info;
  transaction.stage = Stage::kQueued;
  if (!transaction.attempt.has_started) {
    execution_.set_initial_control_point(transaction);
  }
  const auto child_count = static_cast<std::size_t>(std::lround(get_fan_out(transaction)));
  if (sched::Credits& credits = transaction.ticket.credits; !credits_.is_held(credits)) {
    // The children load the site only a round trip later, and then wait for no credit.
    credits = credits_.take_credits(get_rank(transaction.get_criticality()),
                                    1 + (transaction.is_new_root() ? child_count : 0));
  }
  // A rule's children may have earlier deadlines than its own transaction, so that one runs first.
  context_.queue.push_task(transaction.get_criticality(),
                           child_count > 0 ? info.event_time : info.deadline,
                           context_.node.now.monotonic, [this, queued = &transaction] {
                             // The memory outlives the transaction, and is idle while it is free.
                             if (queued->stage == Stage::kQueued) {
                               execution_.run_transaction(*queued);
                             }
                           });
}

bool Admission::try_refuse_overdue_root(Transaction& transaction) {
  const bool is_starved =
      transaction.stage == Stage::kAwaitingCredit ||
      (transaction.stage == Stage::kQueued && transaction.is_new_root() &&
       context_.queue.count_tasks(get_rank(transaction.get_criticality()) + 1) > 0);
  if (!is_starved || context_.node.now.wall < transaction.control_point ||
      transaction.timeline.control_point <= Duration()) {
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
