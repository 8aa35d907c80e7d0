// Control points and retransmission.
#include "txn/commit_plan.h"
#include "txn/coordinator.h"

namespace firmdb::txn {
namespace {

using namespace std::chrono_literals;

/// The transport retransmits lost datagrams, so this only covers a lost session or a full queue.
constexpr Duration kResendInterval = 150ms;
/// A validation that takes longer is sent again, and then preempts less critical attempts.
constexpr Duration kValidationResendInterval = 20ms;

}  // namespace

void Coordinator::set_initial_control_point(Transaction& transaction) {
  const CommitTiming timing = estimate_timing(context_, {}, {});
  const ShardDelays shards = collect_shard_delays(context_, transaction);
  const Duration reserve = transaction.get_contingency_reserve();
  const WallTime deadline = transaction.info.deadline - reserve;
  const Duration lead =
      std::max(timing.control_lead, estimate_failover_lead(timing, shards) - reserve);
  set_control_point(
      transaction, deadline,
      lead + compute_fault_reserve(deadline - lead - transaction.info.event_time, shards));
}

void Coordinator::set_control_point(Transaction& transaction, WallTime deadline, Duration lead) {
  transaction.attempt.header.deadline = deadline;
  transaction.control_point = deadline - lead;
  Timeline& timeline = transaction.verdict.timeline;
  timeline.control_point = transaction.control_point - timeline.started_at;
  if (timeline.control_point <= Duration()) {
    context_.node.record_min_deadline(transaction.lineage.root_rule,
                                      timeline.started_at + lead - transaction.info.event_time,
                                      true);
  }
  arm_timer(transaction);
}

void Coordinator::arm_timer(Transaction& transaction) {
  const MonotonicTime due = std::min(
      {transaction.resend_at, context_.node.to_monotonic(transaction.control_point),
       context_.node.now.monotonic + std::max(sched::kTypicalLifetime, get_age(transaction))});
  if (due < transaction.timer_at) {
    transaction.timer_at = due;
    timers_.add_timer(due, &transaction);
  }
}

void Coordinator::send_requests(Transaction& transaction, std::optional<SiteId> only_site,
                                bool is_resend) {
  const Attempt& attempt = transaction.attempt;
  if (transaction.phase == Phase::kReading) {
    for (const SiteId site : attempt.reads.list_pending_sites()) {
      if (only_site.value_or(site) == site) {
        context_.send_request(
            site,
            site::Read{attempt.header, attempt.snapshot, attempt.reads.list_pending_items(site)},
            attempt.header);
      }
    }
  } else if (transaction.phase == Phase::kAwaitingSample) {
    const program::AwaitedReading& reading = *attempt.awaited_reading;
    if (only_site.value_or(reading.site) == reading.site) {
      context_.send_request(
          reading.site,
          site::AwaitReading{attempt.header.id, reading.key, reading.sampled_at + reading.valid_for,
                             transaction.control_point},
          attempt.header);
    }
  } else {
    send_commit_requests(transaction, only_site, is_resend);
  }
  if (!only_site) {
    transaction.resend_at =
        context_.node.now.monotonic + (transaction.phase == Phase::kValidating && !is_resend
                                           ? kValidationResendInterval
                                           : kResendInterval);
    arm_timer(transaction);
  }
}

void Coordinator::resend_to_site(SiteId site) {
  transactions_.visit_all(
      [&](Transaction& transaction) { send_requests(transaction, site, true); });
}

void Coordinator::handle_timer(Transaction& transaction) {
  transaction.timer_at = MonotonicTime::max();
  if (transaction.phase > Phase::kProposed || try_refuse_overdue_root(transaction)) {
    return;
  }
  if (get_time() < transaction.control_point) {
    if (transaction.resend_at <= context_.node.now.monotonic) {
      send_requests(transaction, std::nullopt, true);
    }
    arm_timer(transaction);
  } else if (transaction.phase == Phase::kProposed) {
    transaction.phase = Phase::kRevoking;
    settler_.revoke_attempt(transaction.attempt.header);
  } else if (transaction.phase == Phase::kAwaitingSample) {
    abort_transaction(transaction, *transaction.attempt.error);
  } else {
    abort_transaction(transaction, {Reason::kDeadlineMissed});
  }
}

MonotonicTime Coordinator::poll() {
  const MonotonicTime now = context_.node.now.monotonic;
  timers_.run_due_timers(now, [&](Transaction* slot) {
    if (slot->timer_at <= now) {
      handle_timer(*slot);
    }
  });
  const MonotonicTime backlog_time = poll_backlog();
  return std::min(backlog_time, timers_.get_next_time());
}

}  // namespace firmdb::txn
