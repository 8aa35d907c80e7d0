// Prepares a check's likely children while its reads are in flight (docs/commit-protocol.md). They
// are children of an undecided parent, so none is proposed before its firing is logged.
#include "txn/coordinator.h"

namespace firmdb::txn {
namespace {

/// The description has the procedure, arguments, criticality and deadline.
bool is_same_firing(const state::Firing& firing, const state::Firing& predicted) {
  state::Lineage lineage = firing.lineage;
  lineage.data_deadline = predicted.lineage.data_deadline;
  return firing.description == predicted.description && !firing.contingency &&
         lineage == predicted.lineage;
}

/// Whether `child` has planned nothing that depends on a later data deadline than `data_deadline`.
bool is_within_data_deadline(const Transaction& child, WallTime data_deadline) {
  const Run* run = child.attempt.run.get();
  return child.info.deadline < data_deadline &&
         (run == nullptr ||
          std::ranges::all_of(
              run->child_infos,
              [&](const TransactionInfo& info) { return info.deadline < data_deadline; }));
}

bool has_built_children(const Transaction& child) {
  return child.attempt.run && child.attempt.run->completion.has_children();
}

/// A failure or an attempt without writes is cheap to repeat after the parent's commit.
bool is_in_progress(const Transaction& child) {
  return child.stage != Stage::kAwaitingParent &&
         (child.attempt.header.id.has_slot() || !has_built_children(child));
}

/// Gives a predicted `child` the idempotency key of its logged `firing`, which its descendants
/// inherit. Returns false if one of them has another key already.
bool try_adopt_key(Transaction& child, const state::Firing& firing) {
  if (!child.episode || !firing.episode) {
    return !child.episode && !firing.episode;
  }
  if (child.episode->action_key == firing.episode->action_key) {
    return true;
  }
  auto link = std::make_shared<state::EpisodeLink>(*child.episode);
  link->action_key = firing.episode->action_key;
  child.episode = std::move(link);
  return !has_built_children(child);
}

}  // namespace

site::ChildPredictor& Coordinator::get_predictor(const Transaction& check) {
  return context_.node.rule_statistics[check.lineage.root_rule].predictor;
}

void Coordinator::start_predicted_children(Transaction& check, std::vector<state::Firing> firings) {
  Run& run = *check.attempt.run;
  for (std::size_t index = 0; index < firings.size(); ++index) {
    state::Firing& firing = firings[index];
    TransactionInfo& info = run.child_infos[index];
    if (get_home_shard(firing.id) == context_.get_shard() && info.coupling == Coupling::kParallel &&
        !firing.contingency && info.criticality >= check.info.criticality) {
      context_.node.metrics.increment(site::Counter::kPredictedChildren);
      Transaction& child = add_firing(firing, std::move(info));
      child.is_predicted = true;
      run.predicted_children.push_back({child.info.position, std::move(firing)});
      start_parallel_child(check, child, ParentStep::kPrepared);
    }
  }
}

// Invariant (P4): a predicted child continues only as the very firing that its parent logs.
void Coordinator::adopt_predicted_children(Transaction& check) {
  Run& run = *check.attempt.run;
  if (run.predicted_children.empty()) {
    if (check.ticket.is_rule_root && run.completion.has_children()) {
      get_predictor(check).record_unpredicted_children();
    }
    return;
  }
  std::vector<PredictedChild> predicted_children = std::exchange(run.predicted_children, {});
  run.completion.visit_children([&](const state::Firing& firing) {
    const auto predicted = std::ranges::find(predicted_children, firing.id,
                                             [](const auto& child) { return child.firing.id; });
    if (predicted != predicted_children.end() && is_same_firing(firing, predicted->firing) &&
        try_adopt_key(*transactions_.find(firing.id), firing)) {
      predicted->triggered_lineage = firing.lineage;
    }
  });
  bool is_hit = false;
  for (auto& [position, predicted, lineage] : predicted_children) {
    Transaction& child = *transactions_.find(predicted.id);
    is_hit = is_hit || lineage;
    if (!lineage || !is_in_progress(child) ||
        !is_within_data_deadline(child, lineage->data_deadline)) {
      std::erase(run.early_children, predicted.id);
      discard_child(child);
      continue;
    }
    context_.node.metrics.increment(site::Counter::kAdoptedChildren);
    child.lineage = std::move(*lineage);
    child.is_predicted = false;
  }
  if (is_hit) {
    get_predictor(check).record_hit();
  } else {
    get_predictor(check).record_miss();
  }
}

void Coordinator::discard_predicted_children(Transaction& check) {
  if (Run* run = check.attempt.run.get(); run != nullptr && !run->predicted_children.empty()) {
    run->predicted_children.clear();
    discard_early_children(*run);
    get_predictor(check).record_miss();
  }
}

}  // namespace firmdb::txn
