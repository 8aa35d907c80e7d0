// Validates an attempt's reads and unpromised guards at its commit timestamp.
#include "participant/row_bounds.h"
#include "program/write_template.h"
#include "txn/coordinator.h"

namespace firmdb::txn {
namespace {

/// A reader's timestamp must stay readable until its validation arrives.
constexpr Duration kMaxValidatedAge = site::kVersionRetention - std::chrono::milliseconds(100);

struct GuardEvaluation {
  bool do_all_hold = true;
  /// A guard that certainly fails, while all earlier ones certainly hold.
  std::optional<std::uint32_t> failed_index;
};

/// Requires the share bounds of every participant.
GuardEvaluation evaluate_guards(const std::vector<ValidatingShard>& shards) {
  absl::btree_map<std::uint32_t, participant::Interval> sums;
  for (const ValidatingShard& shard : shards) {
    for (const site::ShareBounds& share : shard.share_bounds) {
      sums[share.guard_index].low += share.low;
      sums[share.guard_index].high += share.high;
    }
  }
  for (const auto& [index, sum] : sums) {
    if (sum.low < 0) {
      return {false, sum.high < 0 ? std::optional(index) : std::nullopt};
    }
  }
  return {};
}

/// The locked reads of a block at one site.
struct ShardLocks {
  Timestamp last_read_at{};
  state::Term first_term{};
  state::Term last_term{};
};

/// Such an error says nothing about the rows, and a site that they are from may not answer.
bool is_independent_of_rows(const Error& error) {
  return error.reason == Reason::kSiteUnreachable || error.reason == Reason::kStaleReading ||
         error.reason == Reason::kLimitExceeded;
}

}  // namespace

// Invariant: a row is current at the statement's timestamp if the leader that locked it still has
// the lock when its clock passes that timestamp. A site shows that by its last read or a LockCheck.
void Execution::validate_statement(Transaction& transaction) {
  Run& run = *transaction.attempt.run;
  absl::btree_map<ShardId, ShardLocks> shards;
  std::uint32_t read_count = 0;
  for (const ReadSet::Entry& entry : run.reads.get_entries()) {
    if (entry.lock_term) {
      ShardLocks& locks =
          shards.try_emplace(entry.request.get_shard(), ShardLocks{.first_term = *entry.lock_term})
              .first->second;
      locks = {std::max(locks.last_read_at, *entry.read_at),
               std::min(locks.first_term, *entry.lock_term),
               std::max(locks.last_term, *entry.lock_term)};
      run.statement_timestamp = std::max(run.statement_timestamp, *entry.read_at);
      ++read_count;
    }
  }
  if (std::exchange(run.locked_read_count, read_count) != read_count &&
      !(run.error && is_independent_of_rows(*run.error))) {
    for (const auto& [shard, locks] : shards) {
      if (locks.last_read_at < run.statement_timestamp || locks.first_term != locks.last_term) {
        if (!admission_.check_shard(transaction, shard, false)) {
          return;
        }
        run.validating_shards.push_back({.shard = shard,
                                         .is_reply_pending = true,
                                         .lock_check = {{read_count, locks.last_term}}});
      }
    }
  }
  if (run.validating_shards.empty()) {
    conclude_statement(transaction);
  } else {
    begin_validation(transaction);
  }
}

void Execution::conclude_statement(Transaction& transaction) {
  Run& run = *transaction.attempt.run;
  run.validating_shards.clear();
  if (run.error) {
    coordinator_.abort_transaction(transaction, *std::exchange(run.error, std::nullopt));
  } else {
    conclude_attempt(transaction);
  }
}

void Execution::finish_reader(Transaction& transaction) {
  transaction.stage = Stage::kExecuted;
  Attempt& attempt = transaction.attempt;
  if (attempt.run && get_time() - context_.log.to_site_time(attempt.timestamp) > kMaxValidatedAge &&
      !attempt.run->reads.list_shards_to_validate(attempt.timestamp).empty()) {
    // Every read is validated at the new one.
    attempt.timestamp = context_.log.assign_timestamp();
  }
  if (transaction.parent_state == ParentState::kLogged) {
    validate_attempt(transaction, true);
  }
}

void Execution::validate_attempt(Transaction& transaction, bool are_guards_promised) {
  Attempt& attempt = transaction.attempt;
  Run& run = attempt.get_run();
  if (transaction.lock_plan && transaction.lock_plan->is_enabled() && !run.timestamp_locks)
      [[unlikely]] {
    // It has waited for its parent in check_lock_plan().
    restart_with_locks(transaction);
    return;
  }
  const state::ShardList read_shards = run.reads.list_shards_to_validate(attempt.timestamp);
  if (read_shards.empty() && are_guards_promised) {
    conclude_attempt(transaction);
    return;
  }
  // Every participant learns the timestamp, so that validations wait only for earlier ones.
  for (const ShardId shard : attempt.header.id.has_slot()
                                 ? decider_.list_participants(attempt.header.id)
                                 : state::ShardList()) {
    run.validating_shards.push_back({shard, !are_guards_promised, true, !are_guards_promised});
  }
  for (const ShardId shard : read_shards) {
    const auto found = std::ranges::find(run.validating_shards, shard, &ValidatingShard::shard);
    (found != run.validating_shards.end()
         ? *found
         : run.validating_shards.emplace_back(ValidatingShard{shard}))
        .is_reply_pending = true;
  }
  if (attempt.header.id.has_slot() && !run.early_children.empty()) {
    state::ShardList shards = decider_.list_participants(attempt.header.id);
    shards.insert(shards.end(), read_shards.begin(), read_shards.end());
    watch_early_children(transaction, shards);
  }
  // The other sites have read at the timestamp, so their locks could only cause a deadlock.
  for (const ShardId shard : run.reads.list_locked_shards()) {
    if (std::ranges::count(run.validating_shards, shard, &ValidatingShard::shard) == 0) {
      context_.send_completion(shard, site::Unlock{*run.reader, run.reader_deadline});
    }
  }
  begin_validation(transaction);
}

void Execution::begin_validation(Transaction& transaction) {
  context_.node.metrics.increment(site::Counter::kValidations);
  transaction.stage = Stage::kValidating;
  skipper_.watch_round(transaction);
  send_requests(transaction, std::nullopt, false);
}

void Execution::send_validations(Transaction& transaction, std::optional<ShardId> only_shard,
                                 bool is_resend) {
  // A longer request would delay more critical work by more than its release of locks saves.
  constexpr std::size_t kMaxCompletionReadCount = 32;
  const Attempt& attempt = transaction.attempt;
  for (ValidatingShard& shard : attempt.run->validating_shards) {
    if (only_shard.value_or(shard.shard) == shard.shard &&
        (shard.is_reply_pending || shard.is_participant)) {
      site::Validate request{
          .header = attempt.header,
          .reader = attempt.run->reader,
          .timestamp = shard.lock_check ? attempt.run->statement_timestamp : attempt.timestamp,
          .should_preempt = is_resend,
          .first_read = shard.first_read,
          .lock_check = shard.lock_check};
      shard.next_read = attempt.run->reads.fill_validation(shard.shard, request);
      request.needs_bounds = shard.needs_bounds && !shard.next_read;
      context_.read_batches.send_body<site::Validate>(
          encode_temporary(request, context_.scratch),
          {.shard = shard.shard,
           .criticality = attempt.header.criticality,
           .deadline = attempt.header.deadline,
           .can_share = !is_resend,
           .is_payload = request.reads.size() > kMaxCompletionReadCount});
    }
  }
}

void Execution::handle_reply(ShardId sender, const site::Validated& reply) {
  speculator_.record_cells(sender, reply.cells);
  Transaction* transaction = find_attempt(reply.attempt);
  if (transaction == nullptr || transaction->stage != Stage::kValidating) {
    return;
  }
  std::vector<ValidatingShard>& shards = transaction->attempt.run->validating_shards;
  const auto shard = std::ranges::find(shards, sender, &ValidatingShard::shard);
  if (shard == shards.end() || reply.first_read != shard->first_read ||
      reply.lock_check != shard->lock_check) {
    return;
  }
  if (shard->lock_check && reply.term != shard->lock_check->term) {
    // This leader has none of the omitted locks, so it must validate their rows.
    if (shard->is_reply_pending && reply.term > shard->lock_check->term) {
      shard->lock_check->term = reply.term;
      shard->first_read = 0;
      send_validations(*transaction, sender, false);
    }
    return;
  }
  if (shard->next_read) {
    shard->first_read = *shard->next_read;
    send_validations(*transaction, sender, false);
    return;
  }
  if (std::exchange(shard->is_reply_pending, false)) {
    shard->share_bounds = reply.shares;
  }
  // Replies may be reordered, and each of them is true.
  for (std::size_t index = 0; index < std::min(reply.shares.size(), shard->share_bounds.size());
       ++index) {
    site::ShareBounds& bounds = shard->share_bounds[index];
    bounds.low = std::max(bounds.low, reply.shares[index].low);
    bounds.high = std::min(bounds.high, reply.shares[index].high);
  }
  if (std::ranges::any_of(shards, &ValidatingShard::is_reply_pending)) {
    return;
  }
  if (shard->lock_check) {
    conclude_statement(*transaction);
  } else if (const GuardEvaluation guards = evaluate_guards(shards); guards.failed_index) {
    fail_guard(*transaction, *guards.failed_index, transaction->attempt.timestamp);
  } else if (guards.do_all_hold) {
    conclude_attempt(*transaction);
  }
}

void Execution::fail_guard(Transaction& transaction, std::uint32_t guard_index,
                           Timestamp timestamp) {
  const Run* run = transaction.attempt.run.get();
  Error error;
  if (run == nullptr || !run->reader) {
    error = program::get_template_guard_error(*transaction.program, guard_index);
  } else if (guard_index < run->effects.guards.size()) {
    const program::GuardedError& guard = run->effects.guards[guard_index];
    error = {guard.reason, std::string(guard.message)};
  } else {
    return;
  }
  if (error.reason == Reason::kNone) {
    speculator_.restart_transaction(transaction);
    return;
  }
  transaction.serialized_at = timestamp;
  coordinator_.abort_transaction(transaction, std::move(error));
}

void Execution::conclude_attempt(Transaction& transaction) {
  Attempt& attempt = transaction.attempt;
  Run& run = *attempt.run;
  if (transaction.client && !attempt.header.id.has_slot() && attempt.timestamp > run.snapshot) {
    // Invariant (P3): every later leader orders the client's next transaction after this one, also
    // if another site's clock has raised the timestamp too far for it to trust the client.
    run.barrier.entry_count =
        std::max(run.barrier.entry_count, context_.log.protect_timestamp(attempt.timestamp));
  }
  if (attempt.header.id.has_slot()) {
    transaction.stage = Stage::kDeciding;
    decider_.confirm_attempt(attempt.header.id);
  } else if (get_time() > transaction.control_point) {
    coordinator_.abort_transaction(transaction, {Reason::kDeadlineMissed});
  } else if (!context_.log.is_passed(run.barrier)) {
    transaction.stage = Stage::kConfirming;
    context_.log.run_after(run.barrier, [this, sequence = run.reader->block.sequence] {
      if (const auto found = readers_.find(sequence); found != readers_.end()) {
        conclude_attempt(*found->second);
      }
    });
  } else if (transaction.is_in_statement()) {
    coordinator_.finish_statement(transaction);
  } else if (run.error) {
    transaction.serialized_at = attempt.timestamp;
    // Only a run without speculation reports an error.
    attempt.has_predicted_branch = false;
    coordinator_.abort_transaction(transaction, *run.error);
  } else {
    coordinator_.commit_reader(transaction);
  }
}

}  // namespace firmdb::txn
