#include "txn/coordinator.h"

#include <fmt/format.h>

#include <map>

#include "base/assert.h"
#include "txn/conflict_errors.h"
#include "txn/event_samples.h"
#include "txn/outcome_limits.h"
#include "txn/outdated_block.h"
#include "txn/probe.h"

namespace firmdb::txn {
namespace {

using site::Counter;

constexpr std::uint8_t kMaxAttemptCount = 32;

}  // namespace

Coordinator::Coordinator(site::LeaderContext& context, const CatalogCache& catalogs,
                         FiringFactory& firings, ClientListener& listener,
                         const participant::LockTable& locks)
    : context_(context),
      listener_(listener),
      execution_({context, catalogs, firings, *this, admission_, decider_, locks}),
      steps_(context, catalogs, firings, *this) {
  decider_.inherit_blocks();
  results_.inherit_results([this](const state::AttemptHeader& header) { inherit_attempt(header); });
  context_.state.firings.visit_all([&](const state::Firing& firing) {
    if (get_home_shard(firing.id) == context_.get_shard()) {
      context_.node.metrics.increment(Counter::kInheritedFirings);
      if (!firing.is_sensor_root()) {
        on_firing_logged(firing);
      }
    }
  });
}

// Invariant: a transaction has at most one undecided attempt in the state, because the record that
// ends an attempt precedes the next attempt's.
Transaction* Coordinator::inherit_attempt(const state::AttemptHeader& header) {
  const state::Firing* firing = context_.state.firings.find(header.transaction);
  if (firing == nullptr && !header.transaction.is_from_client()) {
    // The child of an undecided parent.
    return nullptr;
  }
  FIRMDB_ASSERT(transactions_.find(header.transaction) == nullptr);
  Transaction& transaction = firing != nullptr
                                 ? add_firing(*firing, firing->decode_info())
                                 : add_client_transaction(header.transaction, header.criticality);
  transaction.attempt.header = header;
  transaction.timeline.attempt_count = 1;
  transaction.stage = Stage::kDeciding;
  return &transaction;
}

Transaction& Coordinator::add_transaction(TransactionInfo&& info) {
  Transaction& transaction = transactions_.insert(info.id);
  transaction.info = std::move(info);
  transaction.timeline.started_at = get_time();
  transaction.ticket = {std::min(transaction.info.criticality, kMaxCriticality),
                        transaction.info.depth == 0 && !transaction.info.id.is_from_client()};
  return transaction;
}

Transaction& Coordinator::add_client_transaction(const TransactionId& id, Criticality criticality) {
  Transaction& transaction =
      add_transaction({id, context_.node.get_deadline(id), get_time(), criticality});
  transaction.lineage.descendant_budget = kMaxDescendants;
  transaction.lineage.step_offset = context_.node.steps.get_offset();
  return transaction;
}

Transaction& Coordinator::add_firing(const state::Firing& firing, TransactionInfo&& info) {
  Transaction& transaction = add_transaction(std::move(info));
  transaction.lineage = firing.lineage;
  transaction.ticket.program = transaction.ticket.is_rule_root ? firing.lineage.root_rule : 0;
  rebase_transaction(transaction);
  if (firing.episode) {
    if (!recent_link_ || *recent_link_ != *firing.episode) {
      recent_link_ = std::make_shared<const state::EpisodeLink>(*firing.episode);
    }
    transaction.episode = recent_link_;
  }
  if (firing.contingency) {
    transaction.contingency = std::make_unique<state::Contingency>(*firing.contingency);
  }
  return transaction;
}

void Coordinator::start_firing(const state::Firing& firing, const state::Demand& demand) {
  if (firing.lineage.is_step()) [[unlikely]] {
    steps_.schedule_step(firing);
    return;
  }
  Transaction& transaction = add_firing(firing, firing.decode_info());
  transaction.merge_demand(demand);
  admission_.submit_transaction(transaction);
}

void Coordinator::start_admitted_firing(const state::Firing& firing, const state::Demand& demand) {
  Transaction& transaction = add_firing(firing, firing.decode_info());
  transaction.merge_demand(demand);
  admission_.submit_transaction(transaction, false);
}

void Coordinator::end_firing(const state::Firing& firing, Status status, Error error) {
  FIRMDB_ASSERT(get_home_shard(firing.id) == context_.get_shard());
  finish_transaction(add_firing(firing, firing.decode_info()), status, std::move(error));
}

void Coordinator::start_probe(const state::Firing& firing, ProbeCallback callback) {
  Transaction& transaction = add_firing(firing, firing.decode_info());
  transaction.probe = std::make_unique<Probe>(Probe{std::move(callback)});
  admission_.submit_transaction(transaction);
}

bool Coordinator::can_abort(const Transaction& transaction) const {
  const AttemptId& id = transaction.attempt.header.id;
  return transaction.stage < Stage::kAwaitingParent &&
         (!id.has_slot() || decider_.can_drop_attempt(id));
}

bool Coordinator::is_shed(const Transaction& transaction) const {
  const sched::LoadPolicy& policy = context_.node.policy;
  return transaction.get_criticality() < std::min(policy.admission_level, policy.top_criticality);
}

// Invariant: a branch that only a prediction has chosen ends no transaction that has time left.
bool Coordinator::try_repeat_speculative_failure(Transaction& transaction, Reason reason) {
  if (!transaction.attempt.has_predicted_branch) [[likely]] {
    return false;
  }
  const bool is_load = reason == Reason::kOverload || reason == Reason::kConflict;
  const bool depends_on_rows =
      reason == Reason::kDeadlineMissed || reason == Reason::kSiteUnreachable ||
      reason == Reason::kStaleReading || reason == Reason::kLimitExceeded ||
      reason == Reason::kCatalogChanged;
  return (is_load ? !is_shed(transaction) : depends_on_rows) &&
         execution_.has_time_to_restart(transaction) &&
         execution_.get_speculator().try_rerun_exactly(transaction);
}

void Coordinator::abort_transaction(Transaction& transaction, Error error) {
  if (try_repeat_speculative_failure(transaction, error.reason)) {
    return;
  }
  release_attempt(transaction);
  finish_transaction(transaction, Status::kAborted, std::move(error));
}

void Coordinator::refuse_transaction(Transaction& transaction, Error error) {
  if (try_repeat_speculative_failure(transaction, error.reason)) {
    return;
  }
  const bool has_run_before = transaction.timeline.attempt_count > 1 ||
                              (transaction.client && transaction.client->step > 0);
  release_attempt(transaction);
  finish_transaction(transaction, has_run_before ? Status::kAborted : Status::kRefused,
                     std::move(error));
}

void Coordinator::restart_transaction(Transaction& transaction, Error error_if_denied,
                                      bool is_charged) {
  // An inherited interactive transaction is at its first statement, which its client replays.
  if (transaction.timeline.attempt_count >= kMaxAttemptCount ||
      (error_if_denied.reason != Reason::kLeaderChanged &&
       (transaction.is_interactive() || (is_charged && is_shed(transaction))))) {
    context_.node.metrics.increment(Counter::kRestartsDenied);
    abort_transaction(transaction, std::move(error_if_denied));
    return;
  }
  context_.node.metrics.increment(Counter::kRestarts);
  release_attempt(transaction);
  transaction.attempt = {};
  admission_.enqueue_transaction(transaction);
}

void Coordinator::release_attempt(Transaction& transaction) {
  FIRMDB_ASSERT(transaction.stage < Stage::kAwaitingParent);
  admission_.cancel_wait(transaction);
  Attempt& attempt = transaction.attempt;
  if (attempt.header.id.has_slot()) {
    decider_.drop_attempt(std::exchange(attempt.header.id, {}));
  }
  if (!attempt.run) {
    return;
  }
  execution_.end_reads(attempt);
  discard_predicted_children(transaction);
  discard_early_children(*attempt.run);
  attempt.run->completion = {};
}

void Coordinator::discard_early_children(Run& run) {
  for (const TransactionId& id : std::exchange(run.early_children, {})) {
    discard_child(*transactions_.find(id));
  }
}

void Coordinator::discard_child(Transaction& child) {
  if (child.stage != Stage::kAwaitingParent) {
    release_attempt(child);
  }
  discard_transaction(child);
}

void Coordinator::on_validation_due(Transaction& owner, Timestamp timestamp,
                                    bool are_guards_promised) {
  owner.attempt.timestamp = timestamp;
  owner.timeline.voted = get_time() - owner.timeline.started_at;
  execution_.validate_attempt(owner, are_guards_promised);
}

void Coordinator::on_attempt_aborted(Transaction& owner, WallTime voted_at, WallTime proposed_at) {
  Timeline& timeline = owner.timeline;
  timeline.voted = std::max(voted_at - timeline.started_at, Duration());
  timeline.proposed = std::max(proposed_at - timeline.started_at, Duration());
  const bool is_inherited = std::exchange(owner.attempt.header.id, {}).block.term != context_.term;
  owner.stage = Stage::kIdle;
  const WallTime deadline = owner.info.deadline;
  if (owner.info.id.is_from_client() && !owner.client) {
    discard_transaction(owner);
  } else if (owner.client && owner.client->error) {
    abort_transaction(owner, *owner.client->error);
  } else if (is_inherited && owner.lineage.is_step()) {
    // The scheduler selects its catalog version, and may cancel it.
    const state::Firing& step = *context_.state.firings.find(owner.info.id);
    discard_transaction(owner);
    steps_.schedule_step(step);
  } else if (is_inherited &&
             (owner.client ||
              (deadline - owner.get_contingency_reserve() > get_time() &&
               deadline > get_infeasible_deadline() + context_.log.get_latency()))) {
    restart_transaction(owner, {Reason::kLeaderChanged});
  } else if (!is_inherited && get_time() < owner.control_point) {
    restart_transaction(
        owner, {Reason::kSiteUnreachable, "a participant lost contact with the home site"});
  } else {
    abort_transaction(owner, make_deadline_error(owner));
  }
}

void Coordinator::commit_reader(Transaction& transaction) {
  transaction.serialized_at = transaction.attempt.timestamp;
  execution_.end_reads(transaction.attempt);
  adopt_predicted_children(transaction);
  finish_transaction(transaction, Status::kCommitted, {});
}

void Coordinator::finish_statement(Transaction& transaction) {
  transaction.stage = Stage::kIdle;
  listener_.on_statement_done(transaction);
}

void Coordinator::finish_transaction(Transaction& transaction, Status status, Error error) {
  if (transaction.probe) {
    Probe& probe = *transaction.probe;
    if (status == Status::kCommitted) {
      probe.callback(take_probe_result(context_, transaction));
    } else {
      probe.callback(std::move(error));
    }
    discard_transaction(transaction);
    return;
  }
  if (try_repeat_early_failure(transaction, error.reason)) {
    return;
  }
  Run& run = transaction.attempt.get_run();
  state::Verdict& verdict = run.verdict;
  append_earlier_conflict(transaction, error);
  shorten_message(error.message);
  verdict = {status, std::move(error), transaction.serialized_at, get_time(), transaction.timeline};
  if (status != Status::kCommitted) {
    run.result = {.skipped_sites = transaction.skipped_sites};
    if (transaction.client) {
      run.effects.readings = select_reported_readings(std::move(run.effects.readings));
    }
    if (!run.result.skipped_sites.empty()) {
      // The event log counts all readings of a firing.
      run.encode_output(select_reported_readings(run.effects.readings), context_.scratch);
    }
  }
  if (transaction.parent_state == ParentState::kUndecided) {
    transaction.stage = Stage::kAwaitingParent;
    return;
  }
  if (!transaction.client || run.completion.has_effects()) {
    record_outcome(transaction);
    return;
  }
  // Nothing was written, so the answer need not wait for the log.
  listener_.on_decision(transaction, {status,
                                      verdict.error,
                                      verdict.timestamp,
                                      verdict.decided_at,
                                      verdict.timeline,
                                      {},
                                      std::move(run.result)});
  // The record of a request that had no right to write would only evict those of other roles.
  if (status == Status::kAborted && !transaction.client->is_read_only &&
      verdict.error.reason != Reason::kPermissionDenied && transaction.client->role->can_write()) {
    record_outcome(transaction);
  }
  context_.node.metrics.count_outcome(transaction.info, verdict);
  discard_transaction(transaction);
}

void Coordinator::record_owner(const Transaction& transaction) {
  if (transaction.client) {
    context_.log.append_record(
        state::OwnerRecord{transaction.info.id, transaction.client->role->name});
  }
}

void Coordinator::record_outcome(Transaction& transaction) {
  record_owner(transaction);
  Run& run = *transaction.attempt.run;
  attach_event_samples(context_, transaction, run.completion);
  state::FinishRecord record{transaction.info.id, run.verdict, std::move(run.completion)};
  if (transaction.client && record.completion.description.empty()) {
    record.completion.description = encode_bytes(state::Description{transaction.info});
  }
  const site::LogWriter::AtomicGroup group(context_.log);
  context_.log.append_record(record);
  if (!run.early_children.empty()) {
    context_.log.expedite_top_class(transaction.get_criticality());
  }
  transaction.stage = Stage::kRecording;
  transaction.parent_state = ParentState::kLogged;
  run.completion = std::move(record.completion);
  start_children(transaction, ParentStep::kOutcomeAppended);
  run.completion = {};
  if (transaction.contingency && run.verdict.has_failed()) {
    start_contingency(transaction);
  }
  if (!transaction.client) {
    // Freed while it is in the cache.
    execution_.end_reads(transaction.attempt);
    transaction.attempt.run.reset();
  }
}

void Coordinator::prefetch_owner(const Transaction& owner, PrefetchStage stage) {
  if (stage == PrefetchStage::kBucket) {
    prefetch_object(owner);
    return;
  }
  prefetch_elements(owner.info.arguments);
  if (owner.client) {
    prefetch_object(*owner.client);
    prefetch_transaction(owner.info.id);
  }
}

void Coordinator::on_outcome_logged(const TransactionId& id, const state::Verdict& verdict,
                                    ByteView decision) {
  Transaction* transaction = transactions_.find(id);
  if (transaction == nullptr) {
    return;
  }
  if (transaction->client) {
    listener_.on_logged_decision(*transaction, verdict.status, decision);
  }
  execution_.end_reads(transaction->attempt);
  context_.node.metrics.count_outcome(transaction->info, verdict);
  if (transaction->ticket.is_rule_root) {
    context_.node.metrics.count_rule_outcome(transaction->info.criticality, verdict.error.reason,
                                             transaction->child_count);
  }
  discard_transaction(*transaction);
}

void Coordinator::discard_transaction(Transaction& transaction) {
  admission_.end_transaction(transaction);
  transactions_.erase(transaction);
}

bool Coordinator::check_demand(Transaction& transaction) {
  if (!transaction.demand.is_superseded || !can_abort(transaction)) {
    return true;
  }
  if (!transaction.demand.supersedes(transaction.get_family_criticality())) {
    return true;
  }
  abort_transaction(transaction, {Reason::kSuperseded});
  return false;
}

void Coordinator::impose_demand(const TransactionId& id, const state::Demand& demand) {
  Transaction* transaction = transactions_.find(id);
  if (transaction == nullptr) {
    admission_.impose_demand(id, demand);
    return;
  }
  const bool is_raised = demand.criticality > transaction->get_criticality();
  transaction->merge_demand(demand);
  if (!check_demand(*transaction)) {
    return;
  }
  Attempt& attempt = transaction->attempt;
  for (std::size_t index = 0; attempt.run && index < attempt.run->early_children.size(); ++index) {
    impose_demand(attempt.run->early_children[index], demand);
  }
  if (is_raised && transaction->stage == Stage::kAwaitingCredit) {
    admission_.cancel_wait(*transaction);
    admission_.submit_transaction(*transaction, true);
  } else if (is_raised) {
    execution_.raise_attempt(*transaction);
  }
}

void Coordinator::on_catalog_compiled(const program::Catalog& latest) {
  std::map<TransactionId, Error> outdated_errors;
  transactions_.visit_all([&](Transaction& transaction) {
    if (transaction.stage == Stage::kAwaitingCatalog) {
      admission_.enqueue_transaction(transaction);
    } else if ((transaction.attempt.run || transaction.client) &&
               transaction.stage >= Stage::kValidating) {
      if (auto error = check_attempt_catalog(transaction, latest)) {
        outdated_errors.emplace(transaction.info.id, std::move(*error));
      }
    }
  });
  for (auto& [id, error] : outdated_errors) {
    if (Transaction* outdated = find_transaction(id); outdated != nullptr && can_abort(*outdated)) {
      abort_transaction(*outdated, std::move(error));
    }
  }
}

void Coordinator::resend_to_shard(ShardId shard) {
  decider_.resend_to_shard(shard);
  transactions_.visit_all(
      [&](Transaction& transaction) { execution_.resend_to_shard(transaction, shard); });
}

// Each of these can start work that a later one must see.
MonotonicTime Coordinator::poll() {
  const MonotonicTime step_time = steps_.poll();
  const MonotonicTime backlog_time = admission_.poll();
  const MonotonicTime decider_time = decider_.poll();
  return std::min({step_time, backlog_time, decider_time, execution_.poll(), results_.poll()});
}

}  // namespace firmdb::txn
