// Control points and retransmission.
#include "txn/commit_timing.h"
#include "txn/conflict_errors.h"
#include "txn/coordinator.h"
#include "txn/round_trips.h"

namespace firmdb::txn {
namespace {

using namespace std::chrono_literals;

/// A validation that takes longer is sent again, and then preempts less critical attempts. Later
/// intervals grow, and the second resend breaks a deadlock.
constexpr Duration kValidationResendInterval = 20ms;
/// A validation at home alone rarely takes longer. If it does, it may be waiting for an attempt
/// that waits until the other participants learn its timestamp.
constexpr Duration kAnnouncementDelay = 1ms;
/// The queueing that a round of votes or validations may take before it is overdue.
constexpr Duration kRoundMargin = 10ms;

/// Requires an executed attempt. Returns when its votes or its validation were requested.
WallTime get_round_start(const Timeline& timeline) {
  return timeline.started_at + std::max(timeline.executed, timeline.voted);
}

/// Whether the other shards in `run.validating_shards` would only learn the timestamp.
bool awaits_only_shard(const Run& run, ShardId home) {
  return run.validating_shards.size() > 1 && !run.reads.has_locks() &&
         std::ranges::all_of(run.validating_shards, [&](const ValidatingShard& shard) {
           return shard.shard == home || !shard.is_reply_pending;
         });
}

bool has_granted_lock(const ReadSet& reads) {
  return std::ranges::any_of(reads.get_entries(),
                             [](const auto& entry) { return entry.lock_term.has_value(); });
}

}  // namespace

Duration Execution::estimate_initial_lead(const Transaction& transaction) const {
  CommitTiming timing = estimate_timing(decider_.get_delays().get_decider_delays({}));
  ShardDelays delays = decider_.get_delays().get_home_delays();
  if (transaction.is_declared_read_only()) {
    delays.ignore_failovers();
  }
  waive_reserve_under_stalls(context_.node.policy.is_top(transaction.get_criticality()), timing,
                             delays);
  const Duration reserve = transaction.get_contingency_reserve();
  const WallTime deadline = transaction.info.deadline - reserve;
  const Duration lead = std::max(
      timing.control_lead,
      estimate_failover_lead(timing, delays, transaction.info.id.is_from_client()) - reserve);
  return lead + compute_fault_reserve(deadline - lead - transaction.info.event_time, delays);
}

void Execution::set_initial_control_point(Transaction& transaction) {
  set_control_point(transaction, transaction.info.deadline - transaction.get_contingency_reserve(),
                    estimate_initial_lead(transaction));
}

bool Execution::has_time_to_restart(const Transaction& transaction) const {
  return get_time() + estimate_initial_lead(transaction) <
         transaction.info.deadline - transaction.get_contingency_reserve();
}

void Execution::set_control_point(Transaction& transaction, WallTime deadline, Duration lead) {
  transaction.attempt.header.deadline = deadline;
  transaction.control_point = deadline - lead;
  Timeline& timeline = transaction.timeline;
  timeline.control_point = transaction.control_point - timeline.started_at;
  if (timeline.control_point <= Duration()) {
    context_.node.record_min_deadline(transaction.lineage.root_rule,
                                      timeline.started_at + lead - transaction.info.event_time,
                                      true);
  }
  arm_timer(transaction);
}

void Execution::arm_timer(Transaction& transaction) {
  if (!std::exchange(transaction.needs_timer, true)) {
    unarmed_transactions_.push_back(&transaction);
  }
}

void Execution::send_requests(Transaction& transaction, std::optional<ShardId> only_shard,
                              bool is_resend) {
  const Attempt& attempt = transaction.attempt;
  const state::AttemptHeader& header = attempt.header;
  if (!is_resend) {
    coordinator_.discard_predicted_children(transaction);
  }
  bool is_local_validation = false;
  if (transaction.stage == Stage::kReading) {
    const Run& run = *attempt.run;
    if (run.timestamp_locks) [[unlikely]] {
      send_lock_requests(transaction, only_shard);
    }
    const state::ShardList shards = run.reads.list_pending_shards();
    const bool is_yielding = transaction.is_predicted ||
                             ((transaction.is_guessed_child() || attempt.has_predicted_branch) &&
                              can_yield(transaction, shards));
    if (attempt.has_predicted_branch && !is_resend) {
      watch_predicted_round(transaction, shards);
    }
    for (const ShardId shard : shards) {
      if (only_shard.value_or(shard) == shard) {
        site::Read request{header,
                           run.snapshot,
                           {},
                           run.reads.has_locks(),
                           transaction.catalog->source.version,
                           run.reads.has_optional_entry(),
                           is_yielding};
        run.reads.fill_read(shard, request);
        request.lock_deadline = request.has_locks ? find_lock_deadline(transaction) : std::nullopt;
        request.client_timestamp = transaction.find_missed_client_timestamp();
        request.needs_sample_rate = run.reads.needs_sample_rate();
        if (run.timestamp_locks) [[unlikely]] {
          request.has_locks = true;
          request.commit_lead = run.timestamp_locks->lead;
        }
        // Home has raised them before the attempt.
        if (transaction.episode && shard != context_.get_shard()) {
          request.fences = transaction.episode->extension.fences;
        }
        context_.read_batches.send_body<site::Read>(
            encode_temporary(request, context_.scratch),
            {shard, header.criticality, header.deadline, !is_resend});
      }
    }
  } else if (transaction.stage == Stage::kAwaitingSample) {
    const program::AwaitedReading& reading = *attempt.run->awaited_reading;
    if (only_shard.value_or(reading.shard) == reading.shard) {
      context_.send_request(reading.shard,
                            site::AwaitReading{header.id, reading.key, reading.stored_expiry,
                                               transaction.control_point, reading.is_frame},
                            header.criticality, header.deadline);
    }
  } else if (transaction.stage == Stage::kValidating) {
    is_local_validation = !is_resend && awaits_only_shard(*attempt.run, context_.get_shard());
    send_validations(transaction, is_local_validation ? context_.get_shard() : only_shard,
                     is_resend);
  }
  if (!only_shard) {
    Duration interval = kResendInterval;
    if (is_local_validation) {
      interval = kAnnouncementDelay;
    } else if (transaction.stage == Stage::kValidating) {
      const Duration elapsed =
          is_resend ? get_time() - get_round_start(transaction.timeline) : Duration();
      interval = std::clamp(2 * elapsed, kValidationResendInterval, kResendInterval);
    }
    transaction.resend_at = context_.node.now.monotonic + interval;
    arm_timer(transaction);
  }
}

Duration Execution::estimate_max_round_time(const state::ShardList& awaited_shards) const {
  return (2 * (find_max_round_trip(context_, awaited_shards) + context_.log.get_latency())) +
         context_.node.policy.batch_interval + kRoundMargin;
}

Duration Execution::estimate_confirmation_time(const Transaction& transaction,
                                               const state::ShardList& shards) const {
  // The rejected round, the rows of the conditions, the votes, the validation, and a margin.
  constexpr int kRoundCount = 5;
  Duration round_trip = find_max_round_trip(context_, shards);
  Duration lead = transaction.attempt.header.deadline - transaction.control_point;
  const Run* const run = transaction.attempt.run.get();
  const MonotonicTime now = context_.node.now.monotonic;
  Duration read_time = run != nullptr ? now - run->started_at.value_or(now) : Duration();
  if (run != nullptr && transaction.stage == Stage::kReading) {
    read_time += round_trip;
    for (const program::GuardedError& entry : run->effects.guards) {
      for (const program::GuardTerm& term : entry.guard.terms) {
        round_trip =
            std::max(round_trip, find_max_round_trip(context_, {get_first_shard(term.site)}));
      }
    }
    if (round_trip > Duration()) {
      // The control point does not allow for the witnesses yet.
      lead +=
          3 * std::max(round_trip, find_max_round_trip(context_, context_.router.get_witnesses()));
    }
  }
  // Both the confirming run and the next attempt repeat the reads, but not a long wait for them.
  constexpr int kMaxReadRoundCount = 4;
  read_time = std::min(read_time, kMaxReadRoundCount * round_trip);
  return (kRoundCount * (round_trip + context_.log.get_latency())) + (2 * read_time) + lead;
}

// A second attempt that would be late is worse than the less critical work that a wrong guess
// aborts. A guessed child below the top class always yields.
bool Execution::can_yield(const Transaction& transaction, const state::ShardList& shards) const {
  if (!transaction.is_guessed_child() &&
      get_time() + estimate_confirmation_time(transaction, shards) >
          transaction.attempt.header.deadline) {
    return false;
  }
  return !(context_.node.policy.is_top(transaction.attempt.header.criticality) &&
           transaction.has_short_deadline(
               find_max_round_trip(context_, shards) + context_.log.get_latency(),
               transaction.control_point));
}

void Execution::watch_predicted_round(const Transaction& transaction,
                                      const state::ShardList& awaited_shards) {
  Duration interval = estimate_max_round_time(awaited_shards);
  if (transaction.stage == Stage::kReading) {
    // Only a commit is refused for the distance of its sites. A read that takes longer than this
    // leaves no time for its votes.
    interval = std::min(interval, (transaction.control_point - get_time()) / 2);
  }
  if (find_max_round_trip(context_, awaited_shards) > Duration()) {
    prediction_timers_.add_timer(context_.node.now.monotonic + interval,
                                 {transaction.attempt.header.id, interval});
  }
}

// The guards may be checked only after the answer of a site that the right branch does not need.
void Execution::check_predicted_round(const AttemptId& id, Duration interval) {
  Transaction* transaction = find_attempt(id);
  if (transaction == nullptr || transaction->attempt.header.id != id ||
      !coordinator_.can_abort(*transaction) || !has_time_to_restart(*transaction)) {
    return;
  }
  state::ShardList shards;
  if (transaction->stage == Stage::kReading) {
    shards = transaction->attempt.run->reads.list_pending_shards();
  } else if (transaction->stage == Stage::kDeciding) {
    shards = decider_.list_missing_voters(id);
  }
  // A shard that is heard may not hear this one, or may have lost its majority. If it is only slow,
  // the confirmation must leave the time to commit, and must not add to an overload.
  constexpr int kWaitTimeDivisor = 4;
  const Timeline& timeline = transaction->timeline;
  const bool is_overdue =
      get_time() - timeline.started_at >= timeline.control_point / kWaitTimeDivisor &&
      can_yield(*transaction, shards);
  const bool is_stalled = std::ranges::any_of(shards, [&](ShardId shard) {
    return shard != context_.get_shard() &&
           (!context_.router.has_heard_recently(shard) ||
            context_.router.get_round_trip(shard) > interval ||
            (is_overdue && context_.router.get_admission_level(shard) == 0));
  });
  if (is_stalled) {
    speculator_.try_rerun_exactly(*transaction);
  } else {
    watch_predicted_round(*transaction, shards);
  }
}

std::optional<WallTime> Execution::find_lock_deadline(const Transaction& transaction) const {
  const ReadSet& reads = transaction.attempt.run->reads;
  if (has_granted_lock(reads)) {
    return std::nullopt;
  }
  // The commit of the row's previous holder, and then its own reply, votes and validation. The
  // control point does not allow for its witnesses yet.
  return transaction.control_point -
         (2 * estimate_max_round_time(context_.router.get_witnesses())) -
         estimate_max_round_time(reads.list_pending_shards());
}

void Execution::report_partial_grant(Transaction& transaction) {
  Run& run = *transaction.attempt.run;
  if (has_granted_lock(run.reads) && !std::exchange(run.has_reported_grant, true)) {
    const MonotonicTime requested_at = transaction.resend_at - kResendInterval;
    transaction.resend_at =
        std::min(transaction.resend_at,
                 requested_at + estimate_max_round_time(run.reads.list_pending_shards()));
    arm_timer(transaction);
  }
}

void Execution::watch_early_children(Transaction& parent, const state::ShardList& awaited_shards) {
  MonotonicTime& overdue_at = parent.attempt.run->overdue_at;
  overdue_at = context_.node.now.monotonic + estimate_max_round_time(awaited_shards);
  overdue_timers_.add_timer(overdue_at, parent.attempt.header.id);
}

void Execution::raise_attempt(Transaction& transaction) {
  state::AttemptHeader& header = transaction.attempt.header;
  const Criticality criticality = transaction.to_attempt_criticality(transaction.get_criticality());
  if (!header.id.has_slot()) {
    header.criticality = std::max(header.criticality, criticality);
    if (transaction.stage == Stage::kQueued) {
      admission_.enqueue_transaction(transaction);
    } else if (transaction.stage == Stage::kReading || transaction.stage == Stage::kValidating) {
      send_requests(transaction, std::nullopt, true);
    }
  } else if (criticality > header.criticality && coordinator_.can_abort(transaction)) {
    // A prepared attempt keeps the criticality that its participants know.
    const WallTime overdue_at = get_round_start(transaction.timeline) +
                                estimate_max_round_time(decider_.list_participants(header.id));
    overdue_timers_.add_timer(context_.node.to_monotonic(std::max(overdue_at, get_time())),
                              header.id);
  }
}

void Execution::handle_overdue_attempt(const AttemptId& id) {
  Transaction* transaction = find_attempt(id);
  if (transaction == nullptr || !coordinator_.can_abort(*transaction)) {
    return;
  }
  const Attempt& attempt = transaction->attempt;
  const bool is_raised = transaction->to_attempt_criticality(transaction->get_criticality()) >
                         attempt.header.criticality;
  // One that has all its votes waits only for its parent or for the other slots of its block.
  const bool is_waiting =
      transaction->stage == Stage::kValidating || !decider_.list_missing_voters(id).empty();
  if (is_raised && is_waiting &&
      get_time() + estimate_max_round_time(decider_.list_participants(id)) <
          transaction->control_point) {
    coordinator_.restart_transaction(*transaction, {Reason::kConflict}, false);
  } else if (attempt.run && attempt.run->overdue_at <= context_.node.now.monotonic) {
    // A parent may be waiting for an attempt that waits for its early children. No participant can
    // see that cycle. The children start again after the parent's commit.
    coordinator_.discard_early_children(*attempt.run);
  }
}

void Execution::handle_timer(Transaction& transaction) {
  transaction.timer_at = MonotonicTime::max();
  if (transaction.stage >= Stage::kDeciding || admission_.try_refuse_overdue_root(transaction)) {
    return;
  }
  if (get_time() < transaction.control_point) {
    if (transaction.resend_at <= context_.node.now.monotonic) {
      send_requests(transaction, std::nullopt, true);
    }
    arm_timer(transaction);
  } else if (transaction.stage == Stage::kAwaitingSample) {
    coordinator_.abort_transaction(transaction, *transaction.attempt.run->error);
  } else {
    coordinator_.abort_transaction(transaction, make_deadline_error(transaction));
  }
}

MonotonicTime Execution::poll() {
  const Instant now = context_.node.now;
  const MonotonicTime skip_check_at = skipper_.poll();
  overdue_timers_.run_due_timers(now.monotonic,
                                 [&](const AttemptId& id) { handle_overdue_attempt(id); });
  prediction_timers_.run_due_timers(
      now.monotonic, [&](const auto& timer) { check_predicted_round(timer.first, timer.second); });
  timers_.run_due_timers(now.monotonic, [&](Transaction* transaction) {
    if (transaction->timer_at <= now.monotonic) {
      handle_timer(*transaction);
    }
  });
  for (Transaction* transaction : unarmed_transactions_) {
    if (!std::exchange(transaction->needs_timer, false) || transaction->stage >= Stage::kDeciding) {
      continue;
    }
    const MonotonicTime due =
        std::min({transaction->resend_at, context_.node.to_monotonic(transaction->control_point),
                  now.monotonic + std::max(sched::kTypicalLifetime,
                                           now.wall - transaction->timeline.started_at)});
    if (due < transaction->timer_at) {
      transaction->timer_at = due;
      timers_.add_timer(due, transaction);
    }
  }
  unarmed_transactions_.clear();
  return std::min({timers_.get_next_time(), overdue_timers_.get_next_time(),
                   prediction_timers_.get_next_time(), skip_check_at});
}

}  // namespace firmdb::txn
