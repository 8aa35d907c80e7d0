#include "state/event_store.h"

#include "state/outcome_prefix.h"

namespace firmdb::state {
namespace {

constexpr std::size_t kMaxEvictionsPerEntry = 256;

/// The fields of an Outcome up to its Timeline.
struct VerdictPrefix {
  Description description;
  Verdict verdict;
};

char make_event_tag(const TransactionId& id) { return static_cast<char>(id.sequence); }

}  // namespace

EventClass classify_outcome(ByteView outcome) {
  ByteReader reader(outcome);
  VerdictPrefix prefix;
  decode_from(reader, prefix);
  const TransactionInfo& info = prefix.description.info;
  const Verdict& verdict = prefix.verdict;
  const bool is_committed = verdict.status == Status::kCommitted;
  // A procedure's failures and commits do not share a class, so that neither evicts all the others.
  EventClass event_class{EventTier::kFinding, std::min(info.criticality, kMaxCriticality),
                         (is_committed ? "c" : "f") + info.procedure, make_event_tag(info.id)};
  const Reason reason = verdict.error.reason;
  if (reason == Reason::kNotNeeded || reason == Reason::kHeldOff) {
    event_class.tier = EventTier::kRoutine;
  } else if (reason == Reason::kShadow || (is_committed && verdict.timeline.voted == Duration())) {
    event_class.tier = EventTier::kUnconfirmed;
  }
  return event_class;
}

// A leader attaches samples only to a firing that it selected, possibly for a child's criticality.
void EventStore::add_if_selected(const Firing& firing, const FiringEvent& event,
                                 const Completion& completion, bool has_written) {
  if (peek_outcome_prefix(event.outcome).criticality < policy.min_criticality &&
      event.used_samples.empty()) {
    return;
  }
  EventClass event_class = classify_outcome(event.outcome);
  if (policy.is_ranked) {
    if (event_class.tier == EventTier::kUnconfirmed) {
      event_class.tier =
          has_written || completion.has_effects() ? EventTier::kFinding : EventTier::kRoutine;
    }
    if (firing.lineage.is_shadow()) {
      event_class.tier = std::min(event_class.tier, EventTier::kUnconfirmed);
    }
    // The cause of an action is kept as long as the action.
    event_class.criticality = std::max(event_class.criticality, *policy.min_criticality);
    completion.visit_children([&](const Firing& child) {
      event_class.criticality =
          std::max(event_class.criticality, peek_outcome_prefix(child.description).criticality);
    });
  }
  firings.append_event(encode_temporary(event, scratch_), event_class, policy);
}

std::optional<Outcome> EventStore::find_outcome(const TransactionId& id) const {
  const auto get_outcome = [](ByteView event) {
    return decode_bytes<FiringEvent>(event).value_or(FiringEvent()).outcome;
  };
  const std::optional<ByteView> event = firings.get_records().find_record(
      make_event_tag(id),
      [&](ByteView candidate) { return peek_outcome_prefix(get_outcome(candidate)).id == id; });
  return event ? decode_bytes<Outcome>(get_outcome(*event)) : std::nullopt;
}

void EventStore::add_rule_change(const RuleChangeEvent& event) {
  rule_changes.append_event(encode_temporary(event, scratch_), {}, policy);
}

void EventStore::stage_batch(RuleChangeBatch batch) {
  if (batch.is_first) {
    staged_batches.clear();
  }
  staged_batches.push_back(std::make_shared<const RuleChangeBatch>(std::move(batch)));
}

void EventStore::settle_batches(const CatalogHead& head) {
  if (!staged_batches.empty() && !head.change_ids.empty() &&
      staged_batches.front()->change_id == head.change_ids.front()) {
    committed_batches.insert(committed_batches.end(), staged_batches.begin(), staged_batches.end());
  }
  staged_batches.clear();
}

void EventStore::run_maintenance(WallTime horizon) {
  if (!needs_maintenance(horizon)) {
    return;
  }
  if (!committed_batches.empty()) {
    for (const Bytes& event : committed_batches.front()->events) {
      rule_changes.append_event(event, {}, policy);
    }
    committed_batches.pop_front();
  }
  firings.evict_events(policy, horizon, kMaxEvictionsPerEntry);
  rule_changes.evict_events(policy, horizon, kMaxEvictionsPerEntry);
}

}  // namespace firmdb::state
