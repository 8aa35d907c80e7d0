#include "txn/execution.h"

#include <fmt/format.h>

#include "program/read_template.h"
#include "program/retry_shape.h"
#include "program/write_template.h"
#include "site/client_timestamp.h"
#include "txn/child_hold_off.h"
#include "txn/conflict_errors.h"
#include "txn/coordinator.h"
#include "txn/probe.h"

namespace firmdb::txn {

using program::ExecutionStatus;
using protocol::ExecuteMode;
using site::Counter;

namespace {

/// About a millisecond.
constexpr std::size_t kMaxInlineSteps = 65'536;
constexpr std::size_t kMaxPredictingBacklog = 64;

bool has_write(const program::WriteSet& writes) {
  return !std::ranges::all_of(writes.parts, &program::WriteSet::Part::is_guard_only);
}

bool is_reading_key(const Transaction& transaction, ByteView key) {
  const program::Table* table =
      key.empty() ? nullptr : transaction.catalog->find_table(program::get_table_id(key));
  return table != nullptr && table->kind == program::TableKind::kReading;
}

/// Only a read of a reading waits for no other transaction. One that waited for a writer would
/// deadlock if that writer waited for a predicted child.
bool awaits_only_readings(const Transaction& check) {
  return std::ranges::all_of(check.attempt.run->reads.get_entries(), [&](const auto& entry) {
    return !entry.is_pending() || is_reading_key(check, entry.request.range.begin);
  });
}

/// False also if the options only name the site at which the firing runs.
bool has_effective_options(const state::Lineage& lineage, ShardId shard) {
  if (lineage.options.empty()) {
    return false;
  }
  const program::FiringOptions options = lineage.decode_options();
  return options.is_shadow || options.hold_off || options.error || options.step ||
         options.requested_site.value_or(get_site(shard)) != get_site(shard);
}

bool is_hold_off_site(const state::Lineage& lineage, ShardId shard) {
  if (lineage.options.empty()) {
    return false;
  }
  const std::optional<program::HoldOff> hold_off = lineage.decode_options().hold_off;
  return hold_off && get_first_shard(hold_off->site) == shard;
}

}  // namespace

bool Execution::resolve_program(Transaction& transaction) {
  const program::CatalogVersion version = transaction.lineage.catalog_version;
  if (!catalogs_.has_reached(version)) {
    transaction.stage = Stage::kAwaitingCatalog;
    return false;
  }
  transaction.catalog = catalogs_.find_version(version);
  if (transaction.catalog) {
    transaction.program = transaction.catalog->find_procedure(transaction.info.procedure);
  }
  if (transaction.program == nullptr) {
    coordinator_.abort_transaction(
        transaction,
        {Reason::kCatalogChanged, fmt::format("catalog version {} is no longer loaded", version)});
    return false;
  }
  return true;
}

Transaction* Execution::find_attempt(const AttemptId& id) const {
  if (id.has_slot()) {
    return decider_.find_owner(id);
  }
  const auto found = readers_.find(id.block.sequence);
  const bool is_own = id.block.term == context_.term && id.block.home == context_.get_shard();
  return is_own && found != readers_.end() ? found->second : nullptr;
}

void Execution::begin_attempt(Transaction& transaction) {
  Attempt& attempt = transaction.attempt;
  attempt.has_started = true;
  attempt.header.transaction = transaction.info.id;
  attempt.header.criticality = transaction.to_attempt_criticality(transaction.get_criticality());
  if (transaction.parent_state != ParentState::kLogged) {
    attempt.header.parent = transaction.info.parent;
  } else if (transaction.probe) [[unlikely]] {
    attempt.header.mark_probe();
  }
  attempt.timestamp = context_.log.assign_timestamp();
  ++transaction.timeline.attempt_count;
  context_.node.metrics.increment(Counter::kAttempts);
}

Run& Execution::begin_reader(Transaction& transaction) {
  Attempt& attempt = transaction.attempt;
  Run& run = attempt.get_run();
  run.reader = attempt.header.id = {{context_.get_shard(), context_.term, ++reader_count_}};
  run.reader_deadline = attempt.header.deadline;
  run.snapshot = attempt.timestamp;
  run.has_outdated_catalog = transaction.catalog != catalogs_.get_latest();
  if (transaction.lineage.is_shadow() || transaction.probe) [[unlikely]] {
    run.reads.disable_locks();
  } else if (!transaction.is_interactive() && transaction.program->can_write) {
    run.reads.request_sample_rate();
  }
  if (transaction.avoids_locks || transaction.speculation == SpeculationMode::kConfirming)
      [[unlikely]] {
    run.reads.disable_locks();
  }
  readers_.emplace(reader_count_, &transaction);
  return run;
}

void Execution::protect_snapshot(Run& run, bool awaits_rows) {
  site::LogWriter& log = context_.log;
  const site::Barrier confirmed =
      awaits_rows ? log.request_lazy_confirmation() : site::Barrier{log.request_confirmation()};
  run.barrier = {confirmed.round, std::max({confirmed.entry_count, run.barrier.entry_count,
                                            log.protect_timestamp(run.snapshot)})};
}

void Execution::release_locks(const Attempt& attempt) {
  const Run& run = *attempt.run;
  for (const ShardId shard :
       run.timestamp_locks ? run.timestamp_locks->shards : run.reads.list_locked_shards()) {
    context_.send_release(shard, site::Unlock{*run.reader, run.reader_deadline},
                          run.reader_deadline);
  }
}

void Execution::end_reads(Attempt& attempt) {
  if (attempt.run && attempt.run->reader &&
      readers_.erase(attempt.run->reader->block.sequence) > 0) {
    read_budget_.release_reader(attempt.run->reader->block.sequence);
    release_locks(attempt);
  }
}

bool Execution::charge_reads(Transaction& transaction) {
  const Run& run = *transaction.attempt.run;
  // Only an open block keeps its effects and its result for long.
  const std::size_t block_bytes =
      transaction.is_in_statement() ? estimate_block_bytes(transaction, context_.scratch) : 0;
  if (read_budget_.try_charge_reader(run.reader->block.sequence, run.reads, block_bytes,
                                     transaction.attempt.header.criticality,
                                     context_.node.options)) {
    return true;
  }
  coordinator_.refuse_transaction(
      transaction,
      {Reason::kOverload, "open transactions have used up the site's memory for their rows"});
  return false;
}

program::ExecutionContext Execution::make_execution_context(const Transaction& transaction) const {
  const bool is_interactive = transaction.is_interactive();
  const Run* const run = transaction.attempt.run.get();
  const MonotonicTime now = context_.node.now.monotonic;
  const Duration freshness_margin =
      transaction.freshness_margin + (run != nullptr ? run->rerun_margin : Duration());
  program::ExecutionContext execution{
      .catalog = transaction.catalog.get(),
      .role = transaction.client ? transaction.client->role : nullptr,
      .transaction = &transaction.info,
      .site_count = context_.node.get_site_count(),
      .started_at = transaction.timeline.started_at,
      .fresh_after = get_time() + context_.node.options.max_clock_error + freshness_margin +
                     transaction.attempt.get_expiry_lead(),
      .freshness_margin = freshness_margin,
      .snapshot_age = run != nullptr ? now - run->started_at.value_or(now) : Duration(),
      // An interactive transaction cannot run again.
      .skips_recent_expiries = transaction.skips_recent_expiries || is_interactive,
      .extra_freshness = transaction.child_freshness_margin,
      .use_intents = context_.node.options.use_intents && !is_interactive &&
                     !transaction.needs_exact_reads && !transaction.probe &&
                     transaction.program->can_write,
      .is_final = !is_interactive || transaction.client->mode == ExecuteMode::kCommit,
      .newer_catalog =
          transaction.catalog != catalogs_.get_latest() ? catalogs_.get_latest() : nullptr,
      .is_probe = transaction.probe != nullptr,
      .skipped_sites = transaction.skipped_sites,
      .shard_counts = context_.node.shard_counts,
      .can_return_late = transaction.client != nullptr};
  if (run != nullptr) {
    execution.newer_validities = run->newer_validities;
    execution.latest_event_time = run->latest_event_time;
  }
  if (const program::RuleIdSet& rules = context_.state.arming.get_disarmed_rules();
      !rules.empty()) {
    execution.disarmed_rules = &rules;
  }
  if (!transaction.lineage.options.empty()) [[unlikely]] {
    program::FiringOptions options = transaction.lineage.decode_options();
    execution.use_intents = execution.use_intents && !options.is_shadow;
    execution.requested_site = options.requested_site;
    // A root that skips its writes passes the hold-off to its children.
    if (has_active_hold_off(options) && !transaction.skips_writes()) {
      execution.firing_options = std::make_shared<program::FiringOptions>(std::move(options));
    }
  }
  if (transaction.skips_writes()) [[unlikely]] {
    execution.skips_inserts =
        get_retry_shape(*transaction.catalog, transaction.info.procedure).can_skip_writes;
    execution.use_intents = false;
  }
  return execution;
}

bool Execution::try_request_by_template(const Transaction& transaction,
                                        const program::ExecutionContext& execution,
                                        AttemptReadSource& source) {
  const program::Program& code = *transaction.program;
  if (code.read_template == nullptr || is_local_program_[code.id % is_local_program_.size()]) {
    return false;
  }
  std::size_t step_count = 0;
  const bool has_pending_reads =
      run_read_template(code, transaction.info.arguments, execution, source, step_count);
  context_.node.charge_steps(step_count);
  source.begin_run();
  return has_pending_reads;
}

std::optional<program::ExecutionResult> Execution::execute_step(Transaction& transaction) {
  Run& run = *transaction.attempt.run;
  if (const auto finished = std::move(run.background_result)) {
    return std::move(*finished);
  }
  if (run.paged_scans) {
    return std::nullopt;
  }
  run.reads.prefetch_rows();
  program::ExecutionContext execution = make_execution_context(transaction);
  execution.max_steps = kMaxInlineSteps;
  speculator_.enable_speculation(transaction, execution);
  AttemptReadSource source(context_, locks_, run.reads, transaction.info.id, run.snapshot,
                           transaction.is_interactive() || transaction.locks_all_reads);
  source.track_snapshot_age(execution);
  // Only a finished run may change the effects of the earlier statements.
  program::Effects effects = transaction.is_interactive() ? run.effects : program::Effects();
  const bool is_first_call_run =
      run.reads.empty() && transaction.program != nullptr && !transaction.is_interactive();
  program::ExecutionResult result =
      is_first_call_run && try_request_by_template(transaction, execution, source)
          ? program::ExecutionResult{ExecutionStatus::kNeedsRows}
      : transaction.program != nullptr
          ? execute_program(*transaction.program, transaction.info.arguments, execution, source,
                            effects)
          : execute_deferred(execution, source, effects);
  context_.node.charge_steps(result.step_count);
  transaction.record_predicted_branch(effects.has_predicted_branch);
  if (is_first_call_run) {
    is_local_program_[transaction.program->id % is_local_program_.size()] =
        result.status != ExecutionStatus::kNeedsRows;
  }
  if (transaction.client) {
    source.protect_samples(run.barrier);
  }
  if (result.needs_paging || result.step_count > kMaxInlineSteps || source.has_withheld_rows()) {
    return std::nullopt;
  }
  if (result.status != ExecutionStatus::kNeedsRows) {
    run.effects = std::move(effects);
    run.local_miss_count = 0;
  }
  return result;
}

void Execution::run_transaction(Transaction& transaction) {
  if (get_time() >= transaction.control_point) {
    if (!admission_.try_refuse_overdue_root(transaction)) {
      coordinator_.refuse_transaction(transaction, {Reason::kDeadlineMissed});
    }
    return;
  }
  if (transaction.lineage.is_interrupted()) [[unlikely]] {
    coordinator_.abort_transaction(
        transaction, {Reason::kStaleReading, std::string(state::kInterruptionMessage)});
    return;
  }
  if (!transaction.lineage.options.empty()) [[unlikely]] {
    if (std::optional<Error> error = transaction.lineage.decode_options().error) {
      coordinator_.abort_transaction(transaction, std::move(*error));
      return;
    }
  }
  if (!coordinator_.check_demand(transaction) ||
      (!transaction.catalog && !resolve_program(transaction))) {
    return;
  }
  if (!transaction.attempt.has_started) {
    begin_attempt(transaction);
    if (transaction.lock_plan && transaction.lock_plan->is_enabled() &&
        transaction.parent_state == ParentState::kLogged) [[unlikely]] {
      request_timestamp_locks(transaction);
      return;
    }
    if (try_run_template(transaction)) {
      return;
    }
  }
  run_interpreter(transaction);
}

bool Execution::try_run_template(Transaction& transaction) {
  if (transaction.program == nullptr || !transaction.program->can_write ||
      transaction.speculation == SpeculationMode::kConfirming ||
      has_effective_options(transaction.lineage, context_.get_shard()) ||
      transaction.skips_writes() || (transaction.client && transaction.client->is_read_only)) {
    return false;
  }
  program::ExecutionContext execution = make_execution_context(transaction);
  speculator_.enable_speculation(transaction, execution);
  if (!program::run_write_template(*transaction.program, transaction.info.arguments, execution,
                                   !transaction.attempt.header.parent, writes_) ||
      writes_.parts.empty() || (transaction.is_episode_member() && !has_write(writes_))) {
    return false;
  }
  static const program::Effects kNoEffects;
  transaction.record_predicted_branch(writes_.has_predicted_branch);
  if (transaction.client || !writes_.result.columns.empty()) {
    transaction.attempt.get_run().result = std::exchange(writes_.result, {});
  }
  begin_commit(transaction, kNoEffects);
  return true;
}

void Execution::run_interpreter(Transaction& transaction) {
  Run& run = transaction.attempt.get_run();
  const bool is_first_run = !run.reader;
  if (is_first_run) {
    begin_reader(transaction);
  } else if (const auto missed = transaction.find_missed_client_timestamp();
             missed && site::may_miss_client_commits(context_.log, run.snapshot, *missed))
      [[unlikely]] {
    // Another site has raised the clock meanwhile, perhaps by a commit that this attempt waited
    // for.
    coordinator_.restart_transaction(transaction, {Reason::kConflict}, false);
    return;
  } else if (run.timestamp_locks && !finish_lock_round(transaction)) [[unlikely]] {
    return;
  }
  run.started_at = run.started_at.value_or(context_.node.now.monotonic);
  std::optional<program::ExecutionResult> step = execute_step(transaction);
  // A triggered transaction needs no barrier: its result leaves only through the log.
  if (is_first_run && transaction.client) {
    protect_snapshot(run, step && step->status == ExecutionStatus::kNeedsRows);
  }
  if (!coordinator_.check_parent_rows(transaction) || !charge_reads(transaction)) {
    return;
  }
  if (!step) {
    queue_background_run(transaction);
    return;
  }
  program::ExecutionResult& result = *step;
  run.result = std::move(result.result);
  run.result.skipped_sites = transaction.skipped_sites;
  const bool has_effects = !run.effects.writes.empty() || !run.effects.triggers.empty() ||
                           !run.effects.arming_changes.empty();
  if (result.status == ExecutionStatus::kNeedsRows) {
    request_rows(transaction, is_first_run);
  } else if (result.status == ExecutionStatus::kFailed && transaction.is_interactive()) {
    run.error = std::move(result.error);
    end_statement(transaction);
  } else if (result.is_snapshot_outdated) {
    const bool is_repeated = std::exchange(transaction.skips_recent_expiries, true);
    coordinator_.restart_transaction(transaction, std::move(result.error), is_repeated);
  } else if (result.awaited_reading) {
    await_sample(transaction, std::move(result.error), std::move(*result.awaited_reading));
  } else if (result.status == ExecutionStatus::kFailed) {
    run.error = std::move(result.error);
    run.effects = {.readings = std::move(run.effects.readings)};
    finish_reader(transaction);
  } else if (transaction.client && transaction.client->is_read_only && has_effects) {
    coordinator_.abort_transaction(
        transaction, {Reason::kInvalidRequest, "a read-only transaction cannot write or trigger"});
  } else if (transaction.is_in_statement()) {
    end_statement(transaction);
  } else {
    commit_effects(transaction);
  }
}

void Execution::end_statement(Transaction& transaction) {
  Run& run = *transaction.attempt.run;
  for (ReadSet::Entry& entry : run.reads.get_entries()) {
    if (!entry.requested_at && is_reading_key(transaction, entry.request.range.begin)) {
      // Later statements reuse the readings that this one has fetched, and samples ignore locks.
      entry.requested_at = run.started_at;
      entry.lock_term.reset();
    }
  }
  run.started_at.reset();
  if (run.error || charge_reads(transaction)) {
    validate_statement(transaction);
  }
}

void Execution::request_rows(Transaction& transaction, bool is_first_round) {
  const ReadSet& reads = transaction.attempt.run->reads;
  if (reads.is_full()) {
    coordinator_.abort_transaction(
        transaction, {Reason::kLimitExceeded,
                      fmt::format("the transaction's reads exceed {} bytes", ReadSet::kMaxBytes)});
    return;
  }
  transaction.stage = Stage::kReading;
  if (transaction.probe) [[unlikely]] {
    extend_probe_deadline(context_, transaction);
  }
  if (!skipper_.begin_round(transaction)) {
    return;
  }
  for (const ShardId shard : reads.list_pending_shards()) {
    if (!admission_.check_shard(transaction, shard, transaction.info.depth == 0)) {
      return;
    }
  }
  send_requests(transaction, std::nullopt, false);
  if (is_first_round && should_predict_children(transaction)) {
    predict_children(transaction);
  }
}

// A prediction spends CPU time to save a round trip, so none may displace more critical work.
bool Execution::should_predict_children(const Transaction& check) {
  const bool is_retry = check.episode && check.episode->extension.retry != state::RetryScope();
  if (!check.ticket.is_rule_root || check.probe || is_retry || check.program->can_write ||
      check.program->is_read_only || has_effective_options(check.lineage, context_.get_shard())) {
    return false;
  }
  const site::ChildPredictor& predictor = coordinator_.get_predictor(check);
  const bool is_needed =
      context_.node.policy.is_top(check.get_criticality())
          ? context_.queue.count_top_tasks() <= kMaxPredictingBacklog
          : context_.node.policy.admission_level == 0 &&
                predictor.is_urgent(check.info.criticality, context_.node.now.monotonic);
  return is_needed && predictor.is_accurate() && awaits_only_readings(check) &&
         !check.attempt.run->reads.has_locks();
}

void Execution::predict_children(Transaction& check) {
  Run& run = *check.attempt.run;
  // The guessed branches must add nothing to the check's own reads.
  ReadSet reads;
  AttemptReadSource source(context_, locks_, reads, check.info.id, run.snapshot, false);
  program::ExecutionContext execution = make_execution_context(check);
  execution.max_steps = kMaxInlineSteps;
  std::size_t step_count = 0;
  run.effects.triggers = program::predict_triggers(*check.program, check.info.arguments, execution,
                                                   source, step_count);
  context_.node.charge_steps(step_count);
  std::vector<state::Firing> firings = firings_.make_children(check, check.lineage.data_deadline);
  run.effects.triggers.clear();
  coordinator_.start_predicted_children(check, std::move(firings));
}

void Execution::handle_reply(ShardId sender, const site::ReadReply& reply) {
  Transaction* transaction = find_attempt(reply.attempt);
  if (transaction == nullptr || transaction->stage != Stage::kReading) {
    return;
  }
  Attempt& attempt = transaction->attempt;
  if (reply.read_at < attempt.run->snapshot) [[unlikely]] {
    // A late grant of a timestamp lock has raised the snapshot since that request.
    return;
  }
  attempt.timestamp = std::max(attempt.timestamp, reply.read_at);
  context_.log.observe_timestamp(reply.read_at);
  attempt.run->reads.add_reply(sender, reply);
  if (!charge_reads(*transaction)) {
    return;
  }
  if (is_hold_off_site(transaction->lineage, sender)) [[unlikely]] {
    // A sample may be 2 x max_clock_error ahead of this site, and this site as far of the sender.
    attempt.run->latest_event_time = reply.site_time + (4 * context_.node.options.max_clock_error);
  }
  for (const program::TableValidity& validity : reply.newer_validities) {
    if (std::ranges::count(attempt.run->newer_validities, validity) == 0) {
      attempt.run->newer_validities.push_back(validity);
    }
  }
  attempt.run->expiry_lead = std::max(
      attempt.run->expiry_lead,
      context_.node.measure_clock_lead(
          reply.site_time, context_.router.get_round_trip(sender) + context_.log.get_latency()));
  if (!transaction->awaits_rows_or_locks()) {
    admission_.enqueue_transaction(*transaction);
  } else {
    report_partial_grant(*transaction);
  }
}

void Execution::await_sample(Transaction& transaction, Error error,
                             program::AwaitedReading reading) {
  // A sensor that has missed a second validity interval is not expected to send in time.
  const WallTime expected_until = reading.sampled_at + (2 * reading.valid_for);
  if (expected_until <= get_time()) {
    coordinator_.abort_transaction(transaction, std::move(error));
    return;
  }
  context_.node.metrics.increment(Counter::kForcedWaits);
  Run& run = *transaction.attempt.run;
  release_locks(transaction.attempt);
  run.error = std::move(error);
  run.awaited_reading = std::move(reading);
  transaction.stage = Stage::kAwaitingSample;
  transaction.control_point = std::min(transaction.control_point, expected_until);
  send_requests(transaction, std::nullopt, false);
}

void Execution::handle_conflict(Transaction& transaction, ShardId sender,
                                const program::KeyRange& rows) {
  Error error = make_conflict_error(transaction, sender, rows);
  transaction.conflict_message = std::make_unique<std::string>(error.message);
  const bool is_sensor = is_reading_key(transaction, rows.begin);
  transaction.avoids_locks = is_sensor && !transaction.attempt.header.id.has_slot();
  transaction.locks_all_reads = transaction.program != nullptr && transaction.program->can_write;
  if (transaction.lock_plan && is_sensor) {
    record_changed_sensor(transaction);
  }
  coordinator_.restart_transaction(transaction, std::move(error));
}

void Execution::handle_rejection(ShardId sender, const site::Rejection& rejection) {
  const AttemptId& id = rejection.attempt;
  speculator_.record_cells(sender, rejection.cells);
  Transaction* transaction = find_attempt(id);
  if (transaction == nullptr && id.has_slot() && rejection.cause == site::Cause::kConflict) {
    // The slot blocks other work there, and its abort may have been lost.
    decider_.handle_inquiry(sender, {{{id.block, state::to_mask(id.slot)}}});
  }
  if (transaction == nullptr || !coordinator_.can_abort(*transaction)) {
    return;
  }
  context_.log.observe_timestamp(rejection.timestamp);
  switch (rejection.cause) {
    case site::Cause::kConflict:
      handle_conflict(*transaction, sender, rejection.rows);
      break;
    case site::Cause::kNeedsExactRead:
      context_.node.metrics.increment(Counter::kExactFallbacks);
      coordinator_.restart_transaction(*transaction,
                                       {Reason::kOverload, "the site is too busy for a restart"},
                                       std::exchange(transaction->needs_exact_reads, true));
      break;
    case site::Cause::kMispredicted:
      speculator_.restart_transaction(*transaction);
      break;
    case site::Cause::kReadingArrived:
      coordinator_.restart_transaction(
          *transaction, {Reason::kStaleReading, "the site is too busy for a restart"});
      break;
    case site::Cause::kGuardFailed:
      if (rejection.attempt.has_slot()) {
        fail_guard(*transaction, rejection.guard_index, rejection.timestamp);
      }
      break;
    case site::Cause::kOverload:
      coordinator_.refuse_transaction(*transaction, {Reason::kOverload});
      break;
    case site::Cause::kDeadlinePassed:
      coordinator_.abort_transaction(*transaction, {Reason::kDeadlineMissed});
      break;
    case site::Cause::kTableDropped:
      coordinator_.abort_transaction(*transaction,
                                     {Reason::kCatalogChanged, "a table in use was dropped"});
      break;
    case site::Cause::kMemoryLimit:
      coordinator_.abort_transaction(
          *transaction,
          site::MemoryLimit::make_error(get_site(sender), transaction->attempt.header.criticality));
      break;
    case site::Cause::kSnapshotBelowClient:
    case site::Cause::kSnapshotBelowFence:
    case site::Cause::kPredictionBlocked:
      if (transaction->is_predicted || rejection.cause == site::Cause::kPredictionBlocked) {
        coordinator_.handle_blocked_attempt(*transaction);
      } else {
        coordinator_.restart_transaction(*transaction, {Reason::kConflict}, false);
      }
      break;
    case site::Cause::kSuperseded:
      coordinator_.abort_transaction(*transaction, {Reason::kSuperseded});
      break;
    case site::Cause::kWaiting:
      SiteSkipper::record_wait(*transaction, sender);
      break;
    case site::Cause::kReadTooLarge:
      coordinator_.abort_transaction(
          *transaction, {Reason::kLimitExceeded,
                         fmt::format("a read of site {} exceeds {} rows or {} bytes", sender,
                                     program::kMaxReadRows, program::kMaxReadBytes)});
      break;
  }
}

}  // namespace firmdb::txn
