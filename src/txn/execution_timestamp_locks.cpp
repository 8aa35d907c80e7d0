// Commits a writer whose sensors change faster than it could validate them. It runs again on a
// snapshot at which it has locked the rows that it writes, and commits at that very timestamp:
// docs/commit-protocol.md.
#include "txn/coordinator.h"
#include "txn/round_trips.h"

namespace firmdb::txn {
namespace {

/// The attempts up to this one may each find further rows to lock, even under overload.
constexpr std::uint8_t kMaxUnchargedAttempts = 3;
/// A larger attempt that is validated does not record its rows in case of a failure.
constexpr std::size_t kMaxPlannedWriteBytes = std::size_t{8} << 10U;

/// Sites assign whole microseconds and the few ticks after them, so a tie with the result is rare.
Timestamp avoid_ties(Timestamp timestamp) {
  constexpr std::uint64_t kTickCount = 499;
  return Timestamp{static_cast<std::uint64_t>(timestamp) + kTickCount};
}

Duration estimate_max_delay(const site::LeaderContext& context, const state::ShardList& shards) {
  return find_max_round_trip(context, shards) / 2;
}

}  // namespace

bool Execution::check_lock_plan(Transaction& transaction) {
  const Run& run = *transaction.attempt.run;
  std::unique_ptr<LockPlan>& plan = transaction.lock_plan;
  if (run.timestamp_locks) {
    if (plan->covers_writes(writes_)) {
      return true;
    }
    if (speculator_.try_rerun_exactly(transaction)) {
      return false;
    }
    const bool is_covered = plan->covers_writes(writes_, run.timestamp_locks->tables);
    // If the lock of a table has omitted one of these rows, the next attempt waits for it.
    plan->add_attempt(writes_, run.reads);
    if (is_covered) {
      return true;
    }
    plan->widen_to_tables(run.reads);
  } else {
    if (!run.reads.needs_sample_rate() ||
        (run.effects.readings.empty() && run.reads.get_sample_rate() == 0)) {
      return true;
    }
    plan = plan ? std::move(plan) : std::make_unique<LockPlan>();
    plan->set_control_lead(transaction.attempt.header.deadline - transaction.control_point);
    const Duration delay = estimate_max_delay(context_, list_participants(writes_));
    // From the snapshot to the last proposal.
    const std::chrono::duration<double> interval =
        context_.node.now.monotonic - *run.started_at + delay;
    plan->set_expected_samples(static_cast<double>(run.reads.get_sample_rate()) / std::milli::den *
                               interval.count());
    // Without the time for the locks and the votes, a validation at home can still succeed.
    const bool takes_locks =
        plan->needs_locks() && get_time() + (4 * delay) <= transaction.control_point;
    const Duration confirmation_time =
        takes_locks ? estimate_confirmation_time(transaction, list_participants(writes_))
                    : Duration();
    speculator_.record_lock_need(transaction, confirmation_time);
    if (takes_locks && get_time() + confirmation_time <= transaction.attempt.header.deadline &&
        speculator_.try_rerun_exactly(transaction)) {
      return false;
    }
    if (!plan->needs_locks() && writes_.bytes.size() > kMaxPlannedWriteBytes) {
      return true;
    }
    plan->add_attempt(writes_, run.reads);
    if (!takes_locks) {
      return true;
    }
  }
  plan->enable(run.reads.copy_for_prefetch(transaction.skipped_sites));
  if (transaction.parent_state == ParentState::kLogged) {
    restart_with_locks(transaction);
  } else {
    // Its timestamp must follow its parent's, which is not known yet.
    transaction.stage = Stage::kExecuted;
  }
  return false;
}

void Execution::record_changed_sensor(Transaction& transaction) {
  LockPlan& plan = *transaction.lock_plan;
  plan.record_changed_sensor();
  if (const Run* run = transaction.attempt.run.get();
      run != nullptr && plan.needs_locks() && !plan.list_shards().empty()) {
    plan.enable(run->reads.copy_for_prefetch(transaction.skipped_sites));
  }
}

void Execution::restart_with_locks(Transaction& transaction) {
  std::uint8_t& attempt_count = transaction.timeline.attempt_count;
  // The first run has only found the rows, which happens once, so it counts as no attempt.
  attempt_count -= transaction.attempt.run->timestamp_locks ? 0 : 1;
  coordinator_.restart_transaction(
      transaction,
      {Reason::kConflict, "each attempt wrote other rows, because its sensors changed"},
      attempt_count > kMaxUnchargedAttempts);
}

void Execution::request_timestamp_locks(Transaction& transaction) {
  context_.node.metrics.increment(site::Counter::kTimestampLocks);
  auto locks = std::make_unique<TimestampLocks>();
  for (const ShardId shard : transaction.lock_plan->list_shards()) {
    if (!std::ranges::binary_search(transaction.skipped_sites, get_site(shard))) {
      if (!admission_.check_shard(transaction, shard, false)) {
        return;
      }
      locks->shards.push_back(shard);
    }
  }
  locks->pending_shards = locks->shards;
  locks->episode = transaction.episode;
  // The requests should arrive before any site's clock reaches the timestamp.
  locks->lead = estimate_max_delay(context_, locks->shards) + context_.node.options.max_clock_error;
  Attempt& attempt = transaction.attempt;
  attempt.timestamp =
      avoid_ties(std::max(attempt.timestamp, context_.log.get_physical_timestamp(locks->lead)));
  // The earliest deadline wins a contended lock. A request that would get it too late for another
  // read and the votes must end sooner, or each would only waste the next one's time.
  const Duration round_time = estimate_max_round_time(locks->shards);
  const WallTime grant_deadline =
      std::max(get_time(), attempt.header.deadline - transaction.lock_plan->get_control_lead() -
                               (2 * round_time)) +
      round_time;
  locks->reserved_time = std::max(transaction.control_point - grant_deadline, Duration());
  transaction.control_point -= locks->reserved_time;
  Run& run = begin_reader(transaction);
  run.started_at = context_.node.now.monotonic;
  run.timestamp_locks = std::move(locks);
  prefetch_rows(transaction);
}

void Execution::prefetch_rows(Transaction& transaction) {
  Run& run = *transaction.attempt.run;
  run.snapshot = transaction.attempt.timestamp;
  run.reads = transaction.lock_plan->get_reads().copy_for_prefetch(transaction.skipped_sites);
  if (transaction.awaits_rows_or_locks()) {
    request_rows(transaction, false);
  } else {
    admission_.enqueue_transaction(transaction);
  }
}

void Execution::send_lock_requests(const Transaction& transaction,
                                   std::optional<ShardId> only_shard) {
  const state::AttemptHeader& header = transaction.attempt.header;
  const Run& run = *transaction.attempt.run;
  for (const ShardId shard : run.timestamp_locks->pending_shards) {
    if (only_shard.value_or(shard) == shard) {
      site::LockTimestamp request{header, run.snapshot};
      transaction.lock_plan->fill_request(shard, request);
      if (const auto& episode = run.timestamp_locks->episode) {
        request.fences = episode->extension.fences;
      }
      context_.send_request(shard, std::move(request), header.criticality, header.deadline);
    }
  }
}

void Execution::handle_grant(ShardId sender, const site::TimestampLocked& grant) {
  Transaction* transaction = find_attempt(grant.attempt);
  if (transaction == nullptr || transaction->stage != Stage::kReading ||
      !transaction->attempt.run->timestamp_locks) {
    return;
  }
  TimestampLocks& locks = *transaction->attempt.run->timestamp_locks;
  const auto* const pending = std::ranges::find(locks.pending_shards, sender);
  if (pending == locks.pending_shards.end()) {
    return;
  }
  locks.pending_shards.erase(pending);
  locks.timestamp = std::max(locks.timestamp, grant.timestamp);
  for (const program::TableId table : grant.tables) {
    locks.tables.emplace_back(sender, table);
  }
  if (!transaction->awaits_rows_or_locks()) {
    admission_.enqueue_transaction(*transaction);
  }
}

bool Execution::finish_lock_round(Transaction& transaction) {
  Run& run = *transaction.attempt.run;
  TimestampLocks& locks = *run.timestamp_locks;
  if (locks.is_complete) {
    return true;
  }
  transaction.control_point += std::exchange(locks.reserved_time, {});
  // Those that remain are skipped.
  locks.pending_shards.clear();
  if (locks.timestamp > run.snapshot) {
    context_.node.metrics.increment(site::Counter::kLateLockGrants);
    transaction.attempt.timestamp = avoid_ties(locks.timestamp);
    run.started_at = context_.node.now.monotonic;
    prefetch_rows(transaction);
    return false;
  }
  // The run reads further rows of this shard without a request.
  context_.log.observe_timestamp(run.snapshot);
  if (transaction.client) {
    protect_snapshot(run, true);
  }
  locks.is_complete = true;
  return true;
}

std::optional<site::LockedTimestamp> Execution::hand_over_locks(Transaction& transaction) {
  const Run& run = *transaction.attempt.run;
  const state::ShardList participants = list_participants(writes_);
  state::ShardList& shards = run.timestamp_locks->shards;
  const WallTime deadline = run.reader_deadline;
  const auto unused = std::ranges::partition(
      shards, [&](ShardId shard) { return std::ranges::count(participants, shard) > 0; });
  for (const ShardId shard : unused) {
    context_.send_release(shard, site::Unlock{*run.reader, deadline}, deadline);
  }
  shards.erase(unused.begin(), unused.end());
  // Invariant: an attempt commits above the clock at which a site has raised its fences. No lock is
  // at or below timestamp 0, so the sites then release the locks and propose normally.
  const bool has_same_fences = run.timestamp_locks->episode == transaction.episode;
  return site::LockedTimestamp{*run.reader, has_same_fences ? run.snapshot : Timestamp{}};
}

}  // namespace firmdb::txn
