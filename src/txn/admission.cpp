#include "txn/admission.h"

#include <fmt/format.h>

#include "sched/wait_limit.h"
#include "txn/coordinator.h"

namespace firmdb::txn {

namespace {

/// A backlog that lasts this long is overload, and not the effect of a burst or a stall.
constexpr Duration kMaxBacklogAge = 2 * sched::kMaxQueueDelay;
/// Above this, the CPUs are better spent on the work that a contact cannot serve.
constexpr double kMaxIndependentShortage = 0.5;
constexpr int kMaxRefusalsPerPoll = 256;
constexpr std::size_t kWaitersPerReport = 16;
/// Background runs are admitted for a little less than all of the time, so their queue stays short.
constexpr int kBackgroundTimePercent = 110;

/// All statements of a client are one source, or each distinct text would get a turn.
sched::SourceId get_source(const Transaction& transaction) {
  if (!transaction.client) {
    return transaction.lineage.root_rule;
  }
  const bool is_call = transaction.client->mode == protocol::ExecuteMode::kCall;
  return (is_call ? transaction.ticket.program : TransactionId::kClientBit) ^
         static_cast<std::uint64_t>(transaction.client->peer);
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

bool Admission::uses_background(sched::ProgramId program) const {
  return costs_.get_cost(program).get_background_time() > Duration();
}

MonotonicTime Admission::get_background_start_time(int rank) const {
  return rank >= 0 ? background_busy_until_[rank] - sched::CreditPool::kLifetime
                   : MonotonicTime::max();
}

bool Admission::can_start(Criticality criticality, sched::ProgramId program) const {
  const Criticality rank = get_rank(criticality);
  return rank > waiters_.get_max_criticality() && has_free_credit(rank) &&
         (!uses_background(program) ||
          (rank > background_waiters_.get_max_criticality() &&
           get_background_start_time(rank) <= context_.node.now.monotonic));
}

void Admission::admit_firing(state::Firing firing, Criticality criticality, WallTime deadline) {
  const sched::ProgramId rule = firing.lineage.root_rule;
  if (can_start(criticality, rule) || deadline <= context_.node.now.wall) {
    coordinator_.start_admitted_firing(firing, {criticality});
    return;
  }
  deadline -= firing.get_contingency_reserve();
  await_credit({.id = firing.id,
                .criticality = get_rank(criticality),
                .source = rule,
                .work = WaitingFiring{std::move(firing), criticality}},
               rule, deadline);
}

void Admission::await_credit(Waiters::Entry entry, sched::ProgramId program, WallTime deadline) {
  const Instant now = context_.node.now;
  const Duration max_wait = sched::get_max_wait(deadline - now.wall);
  entry.queued_at = now.monotonic;
  entry.expires_at = now.monotonic + max_wait;
  Waiters& waiters = uses_background(program) ? background_waiters_ : waiters_;
  // More critical work has taken every credit for longer than this one can wait.
  if (waiters.get_backlog_age(entry.criticality + 1, now.monotonic) > max_wait) {
    refuse_waiter(entry);
  } else if (const auto displaced = waiters.add_entry(std::move(entry))) {
    refuse_waiter(*displaced);
  }
}

std::size_t Admission::count_reported_waiters(const TransactionId& id) const {
  for (const Waiters* waiters : {&waiters_, &background_waiters_}) {
    if (const Waiters::Entry* entry = waiters->find_entry(id)) {
      const auto [first, count] = waiters->find_first_entry(entry->criticality, entry->source);
      return count % kWaitersPerReport == 0 &&
                     context_.node.now.monotonic - first->queued_at > sched::kMinReportedWait
                 ? count
                 : 0;
    }
  }
  return 0;
}

const Admission::Waiters::Entry* Admission::find_first_firing(program::RuleId rule,
                                                              Criticality criticality) const {
  const Waiters& waiters = uses_background(rule) ? background_waiters_ : waiters_;
  return waiters.find_first_entry(get_rank(criticality), rule).first;
}

bool Admission::is_rule_overdue(program::RuleId rule, Criticality criticality) const {
  const MonotonicTime now = context_.node.now.monotonic;
  const Waiters::Entry* first = find_first_firing(rule, criticality);
  return first != nullptr && now - first->queued_at > first->expires_at - now;
}

std::optional<Admission::Waiters::Entry> Admission::take_waiter(const TransactionId& id) {
  std::optional<Waiters::Entry> entry = waiters_.take_entry(id);
  return entry ? std::move(entry) : background_waiters_.take_entry(id);
}

void Admission::impose_demand(const TransactionId& id, const state::Demand& demand) {
  std::optional<Waiters::Entry> entry = take_waiter(id);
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
    resume_transaction(*take_waiter(transaction.info.id));
  }
}

void Admission::refuse_waiter(const Waiters::Entry& entry) {
  if (entry.work) {
    record_refusal(entry.id, entry.work->criticality, {Reason::kOverload});
  } else {
    coordinator_.refuse_transaction(resume_transaction(entry), {Reason::kOverload});
  }
}

void Admission::update_policy(const sched::PollBudget& budget) {
  const MonotonicTime now = context_.node.now.monotonic;
  const sched::RunQueue& queue = context_.queue;
  const double shortage = context_.node.network.get_cpu_shortage();
  context_.router.update_link_levels();
  const sched::AdmissionLevel contact_level = context_.router.get_max_admission_level();
  const Criticality top = queue.get_top_criticality();
  credits_.update_limits(now, {budget.get_work_cost(), budget.get_slack(), shortage});
  const Criticality shed_rank =
      get_rank(std::min(contact_level_.update_level(contact_level, now), top));
  min_rank_ = shortage > kMaxIndependentShortage ? shed_rank : 0;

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

Admission::Waiters* Admission::find_ready_waiters() {
  const MonotonicTime now = context_.node.now.monotonic;
  const int rank = background_waiters_.get_max_criticality();
  Waiters& waiters =
      rank >= waiters_.get_max_criticality() && get_background_start_time(rank) <= now
          ? background_waiters_
          : waiters_;
  return waiters.size() > 0 && waiters.get_next_expiry() > now &&
                 has_free_credit(static_cast<Criticality>(waiters.get_max_criticality()))
             ? &waiters
             : nullptr;
}

MonotonicTime Admission::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  for (Waiters* waiters : {&waiters_, &background_waiters_}) {
    for (int count = 0; count < kMaxRefusalsPerPoll && waiters->get_next_expiry() <= now; ++count) {
      refuse_waiter(*waiters->take_expired_entry(now));
    }
  }
  while (Waiters* waiters = find_ready_waiters()) {
    const Waiters::Entry entry = waiters->take_next_entry(now);
    if (entry.work) {
      coordinator_.start_admitted_firing(entry.work->firing, {entry.work->criticality});
    } else {
      enqueue_transaction(resume_transaction(entry));
    }
  }
  const MonotonicTime expiry =
      std::min(waiters_.get_next_expiry(), background_waiters_.get_next_expiry());
  return expiry != MonotonicTime::max() ? std::min(expiry, credits_.get_epoch_end()) : expiry;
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
  } else if (needs_credit &&
             !can_start(transaction.get_criticality(), transaction.ticket.program)) {
    execution_.set_initial_control_point(transaction);
    transaction.stage = Stage::kAwaitingCredit;
    ++waiting_transaction_count_;
    await_credit({.id = info.id,
                  .criticality = get_rank(transaction.get_criticality()),
                  .source = get_source(transaction)},
                 transaction.ticket.program, info.deadline - transaction.get_contingency_reserve());
  } else if (!context_.queue.has_capacity(transaction.get_criticality())) {
    coordinator_.refuse_transaction(transaction, {Reason::kOverload});
  } else {
    enqueue_transaction(transaction);
  }
}

void Admission::end_transaction(Transaction& transaction) {
  release_credits(transaction);
  Ticket& ticket = transaction.ticket;
  if (running_transaction_ == &transaction) {
    running_transaction_ = nullptr;
    ticket.cost.work_count += static_cast<float>(context_.node.work_count - first_work_count_);
  }
  record_cost(transaction, ticket.is_cost_complete);
}

void Admission::record_background_run(Transaction& transaction, Duration run_time) {
  transaction.ticket.cost.background_us += static_cast<float>(run_time.count());
  // Under overload, the first transactions of a program end only at their deadlines.
  record_cost(transaction, false);
}

void Admission::record_cost(const Transaction& transaction, bool is_complete) {
  // A block's cost depends on its later statements, and is spread over its lifetime.
  if (transaction.ticket.program != 0 && transaction.timeline.attempt_count > 0 &&
      !transaction.is_interactive()) {
    costs_.add_sample(transaction.ticket.program, transaction.ticket.cost, is_complete);
  }
}

void Admission::take_credits(Transaction& transaction, const sched::Cost& cost) {
  const Criticality rank = get_rank(transaction.get_criticality());
  transaction.ticket.credits = credits_.take_credits(rank, cost.count_credits());
  if (const Duration run_time = cost.get_background_time(); run_time > Duration()) {
    for (MonotonicTime& busy_until : std::span(background_busy_until_).first(rank + 1)) {
      busy_until = std::max(busy_until, context_.node.now.monotonic) +
                   (run_time * kBackgroundTimePercent / 100);
    }
  }
}

void Admission::run_task(Transaction& transaction) {
  // The memory outlives the transaction, and is idle while it is free.
  if (transaction.stage != Stage::kQueued) {
    return;
  }
  running_transaction_ = &transaction;
  first_work_count_ = context_.node.work_count;
  execution_.run_transaction(transaction);
  if (std::exchange(running_transaction_, nullptr) != nullptr) {
    transaction.ticket.cost.work_count +=
        static_cast<float>(context_.node.work_count - first_work_count_);
  }
}

void Admission::enqueue_transaction(Transaction& transaction) {
  const TransactionInfo& info = transaction.info;
  transaction.stage = Stage::kQueued;
  if (!transaction.attempt.has_started) {
    execution_.set_initial_control_point(transaction);
  }
  const Ticket& ticket = transaction.ticket;
  const sched::Cost cost = ticket.program != 0 ? costs_.get_cost(ticket.program) : sched::Cost();
  if (!credits_.is_held(ticket.credits)) {
    take_credits(transaction, transaction.is_new_root() ? cost : sched::Cost());
  }
  // A rule's children may have earlier deadlines than its own transaction, so that one runs first.
  context_.queue.push_task(
      transaction.get_criticality(),
      ticket.is_rule_root && cost.count_children() > 0 ? info.event_time : info.deadline,
      context_.node.now.monotonic, [this, queued = &transaction] { run_task(*queued); });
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
  coordinator_.refuse_transaction(transaction, {Reason::kOverload});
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
