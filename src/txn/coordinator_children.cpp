// Starts a transaction's children and contingency, if possible before their firings are applied.
#include "txn/commit_timing.h"
#include "txn/coordinator.h"

namespace firmdb::txn {

WallTime Coordinator::get_infeasible_deadline() const {
  DelayCache& delays = decider_.get_delays();
  const Duration lead = estimate_failover_lead(estimate_timing(delays.get_decider_delays({})),
                                               delays.get_home_delays());
  return get_time() + std::max(lead, Duration());
}

// A failover could delay a later entry beyond the child's deadline, so its outcome shares the entry
// that creates it.
void Coordinator::refuse_late_child(Transaction& child) {
  execution_.set_initial_control_point(child);
  refuse_transaction(child, {Reason::kDeadlineMissed});
}

// Invariant (P4): the records of a decided parent's child follow that decision in the log. A child
// of an undecided parent cannot be proposed before on_firing_logged().
void Coordinator::start_children(Transaction& parent, ParentStep step) {
  Run& run = *parent.attempt.run;
  parent.child_count = 0;
  if (!run.completion.has_children()) {
    return;
  }
  const WallTime infeasible_deadline = get_infeasible_deadline();
  const bool has_started_children = step != ParentStep::kPrepared && !run.early_children.empty();
  run.completion.visit_children([&](const state::Firing& firing) {
    TransactionInfo& info = run.child_infos[parent.child_count++];
    // A step starts from its logged firing, which has no link to an episode.
    if (get_home_shard(firing.id) != context_.get_shard() || firing.lineage.is_step()) {
      return;
    }
    if (Transaction* child = has_started_children ? transactions_.find(firing.id) : nullptr) {
      child->parent_state = ParentState::kCommitAppended;
      if (child->stage == Stage::kAwaitingParent) {
        record_outcome(*child);
      } else if (const AttemptId id = child->attempt.header.id;
                 step == ParentStep::kOutcomeAppended && id.has_slot() &&
                 !decider_.has_witnesses(id)) {
        // Only a later record of this log can commit it, so it need not wait for the parent's.
        on_firing_logged(firing);
      }
    } else {
      start_child(parent, firing, std::move(info), step, infeasible_deadline);
    }
  });
}

void Coordinator::start_child(Transaction& parent, const state::Firing& firing,
                              TransactionInfo&& info, ParentStep step,
                              WallTime infeasible_deadline) {
  const bool starts_now =
      info.coupling == Coupling::kParallel && step != ParentStep::kCommitAppended;
  if (step != ParentStep::kPrepared &&
      info.deadline <=
          infeasible_deadline + (starts_now ? Duration() : context_.log.get_latency())) {
    refuse_late_child(add_firing(firing, std::move(info)));
  } else if (starts_now) {
    start_parallel_child(parent, add_firing(firing, std::move(info)), step);
  }
}

void Coordinator::start_parallel_child(Transaction& parent, Transaction& child, ParentStep step) {
  if (step == ParentStep::kPrepared) {
    child.parent_state = ParentState::kUndecided;
    parent.attempt.run->early_children.push_back(child.info.id);
  }
  if (parent.demand.criticality > parent.info.criticality || parent.demand.is_superseded) {
    child.demand = parent.demand;
  }
  // Its children replace the credits that it has reserved for them. It may have been admitted only
  // for the sake of a more critical one.
  admission_.release_credits(parent);
  admission_.submit_transaction(child, child.get_criticality() < parent.info.criticality);
}

// Invariant (P4): the contingency's records follow its primary's FinishRecord in the log.
void Coordinator::start_contingency(Transaction& primary) {
  const state::Firing firing{
      primary.contingency->id, std::move(primary.contingency->description),
      primary.lineage.copy_for_contingency(),
      primary.episode ? state::make_contingency_link(*primary.episode) : std::nullopt};
  TransactionInfo info = firing.decode_info();
  // It shares its primary's times. Those and the lineage follow a clock step, unlike the
  // description.
  info.deadline = primary.info.deadline;
  info.event_time = primary.info.event_time;
  Transaction& contingency = add_firing(firing, std::move(info));
  contingency.demand = primary.demand;
  if (contingency.info.deadline <= get_infeasible_deadline()) {
    refuse_late_child(contingency);
  } else {
    admission_.submit_transaction(contingency);
  }
}

void Coordinator::prefetch_children(const state::FiringBatch& batch) const {
  for (const Slot index : state::SlotRange(batch.indexes)) {
    transactions_.prefetch_header({batch.id.origin, batch.id.sequence + index});
  }
}

void Coordinator::on_firing_logged(const state::Firing& firing) {
  Transaction* transaction = transactions_.find(firing.id);
  if (transaction == nullptr) {
    start_firing(firing);
    return;
  }
  if (std::exchange(transaction->parent_state, ParentState::kLogged) == ParentState::kLogged) {
    return;
  }
  // The clock has passed the parent's commit timestamp, so the child is serialized after it.
  Attempt& attempt = transaction->attempt;
  attempt.timestamp = context_.log.assign_timestamp();
  if (transaction->stage == Stage::kAwaitingParent) {
    record_outcome(*transaction);
  } else if (attempt.header.id.has_slot()) {
    decider_.release_child(attempt.header.id, attempt.timestamp);
  } else if (transaction->stage == Stage::kExecuted) {
    execution_.validate_attempt(*transaction, true);
  }
}

}  // namespace firmdb::txn
