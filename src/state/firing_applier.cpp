#include "base/assert.h"
#include "state/apply_context.h"
#include "state/step_members.h"

namespace firmdb::state {
namespace {

constexpr std::string_view kUnorderedMessage =
    "started while an earlier firing of its sensor was unreachable or undecided";
constexpr std::string_view kNoHandoffMessage =
    "no handoff arrived in time; the parent may not have committed";
constexpr std::string_view kOverdueHandoffMessage =
    "its site has not confirmed the handoff; that site's stream will have the outcome";

/// No outcome in shadow mode is a commit, so that no client acts on one.
void mark_shadow_verdict(Verdict& verdict, const Completion& completion) {
  if (std::exchange(verdict.status, Status::kAborted) != Status::kCommitted) {
    std::string& message = verdict.error.message;
    message.insert(0, message.empty() ? "in shadow mode" : "in shadow mode: ");
    return;
  }
  verdict.error = {Reason::kShadow, completion.shadow_writes};
}

const Firing& store_firing(ApplyContext& context, Firing firing) {
  if (const ShardId home = get_home_shard(firing.id); home != context.state.shard) {
    firing.handoff_sequence = context.state.get_handoff_channel(home).sent_count++;
  }
  Firing& stored = context.state.firings.find_or_insert(firing.id);
  stored = std::move(firing);
  return stored;
}

void add_firing(ApplyContext& context, Firing firing) {
  context.observer.on_firing_logged(store_firing(context, std::move(firing)));
}

/// `parent` is nullptr for a client's transaction.
void add_children(ApplyContext& context, const Firing* parent, Completion& completion) {
  // A predicted attempt made its children before its own parent's readings were known.
  const auto limit_data_deadline = [&](Lineage& lineage) {
    if (parent != nullptr) {
      lineage.data_deadline = std::min(lineage.data_deadline, parent->lineage.data_deadline);
    }
  };
  const auto count_child = [&](const Firing& child) {
    if (parent != nullptr) {
      context.members.add_child(child);
    }
  };
  for (FiringBatch& batch : completion.batches) {
    limit_data_deadline(batch.lineage);
    const bool is_counted =
        batch.episode && (batch.episode->is_counted() || batch.episode->is_handed_over());
    if (!context.observer.prepare_children(batch) && !is_counted) {
      context.state.firings.add_batch(std::move(batch));
      continue;
    }
    context.state.firings.add_batch(std::move(batch), [&](const Firing& child) {
      count_child(child);
      context.observer.on_firing_logged(child);
    });
  }
  for (Firing& child : completion.unpacked_children) {
    count_child(child);
    if (!child.lineage.is_step()) [[likely]] {
      limit_data_deadline(child.lineage);
    } else if (child.episode) {
      unlink_step(context, child);
    }
    add_firing(context, std::move(child));
  }
}

void settle_member(ApplyContext& context, const Firing& firing, FiringResult result) {
  context.members.settle_member(firing, result);
  if (firing.episode) {
    context.observer.on_firing_ended(firing);
  }
}

void settle_firing(ApplyContext& context, Firing& firing, const Verdict& verdict,
                   FiringResult result, bool needs_contingency) {
  if (firing.contingency && needs_contingency) {
    // The contingency replaces it in its episode.
    Firing contingency = firing.take_contingency();
    if (contingency.is_result_unknown() && contingency.lineage.is_step()) {
      contingency.episode.reset();
    }
    add_firing(context, std::move(contingency));
    if (firing.episode) {
      context.observer.on_firing_ended(firing);
    }
    return;
  }
  if (firing.contingency) {
    const ByteView outcome = context.state.outcomes.add_outcome(
        firing.contingency->id, firing.contingency->description,
        {.error = {Reason::kNotNeeded}, .decided_at = verdict.decided_at}, {});
    context.state.events.add_firing(firing, outcome, verdict.decided_at, {});
  }
  settle_member(context, firing, result);
}

}  // namespace

// Invariant (P4): a transaction's outcome, the removal of its firing and the addition of its
// children are one step, and a triggered transaction ends only while its firing is present.
void finish_transaction(ApplyContext& context, const TransactionId& id, Verdict& verdict,
                        Completion& completion, FiringResult result_if_committed) {
  if (context.state.unordered_firings.erase(id) > 0 && verdict.error.message.empty()) {
    verdict.error.message = kUnorderedMessage;
  }
  Firing* firing = id.is_from_client() ? nullptr : context.state.firings.select_firing(id);
  FIRMDB_ASSERT(id.is_from_client() || firing != nullptr);
  // A firing that is held off runs no contingency, but its episode retries it.
  const bool is_committed = verdict.status == Status::kCommitted;
  FiringResult result = is_committed ? result_if_committed : FiringResult::kFailed;
  const bool has_written = result == FiringResult::kWritten;
  if (firing != nullptr && !firing->lineage.options.empty() && relink_step(*firing) &&
      (is_committed || verdict.error.reason == Reason::kCanceled)) [[unlikely]] {
    // Invariant (P4): no retry repeats a step that has run, or that an operator has canceled.
    result = FiringResult::kWritten;
  }
  const bool needs_contingency = verdict.has_failed();
  if (firing != nullptr) {
    context.members.prepare_outcome(*firing);
  }
  if (firing != nullptr && result == FiringResult::kFailed) {
    context.members.record_failure(*firing, verdict.error.reason,
                                   firing->contingency && needs_contingency);
    if (firing->lineage.is_interrupted()) [[unlikely]] {
      verdict.error.message = kInterruptionMessage;
    }
  } else if (firing != nullptr) {
    context.members.record_commit(*firing);
  }
  if (firing != nullptr && result == FiringResult::kWritten) {
    context.state.first_writes.add_commit(context.state, *firing, verdict.timestamp);
  }
  if (firing != nullptr && firing->lineage.is_shadow()) [[unlikely]] {
    mark_shadow_verdict(verdict, completion);
  }
  for (program::ArmingChange& change : completion.arming_changes) {
    context.state.arming.stamp_change(change, verdict.decided_at, get_site(context.state.shard));
    merge_arming_change(context, {change});
    context.state.arming.record_transaction(id, change.rule);
  }
  const Bytes& description = firing != nullptr ? firing->description : completion.description;
  const ByteView outcome =
      context.state.outcomes.add_outcome(id, description, verdict, completion.output);
  if (firing != nullptr) {
    context.state.events.add_firing(*firing, outcome, verdict.decided_at, completion, has_written);
  }
  context.observer.on_outcome_logged(id, verdict, outcome.substr(description.size()));
  add_children(context, firing, completion);
  if (firing != nullptr) {
    settle_firing(context, *firing, verdict, result, needs_contingency);
    context.state.firings.erase_firing(id);
  }
}

// The leader that fires a rule admits the firing itself, unless it has another home.
void apply_record(ApplyContext& context, Firing& firing) {
  context.members.add_root(firing);
  if (const Firing& stored = store_firing(context, std::move(firing));
      get_home_shard(stored.id) != context.state.shard) {
    context.observer.on_firing_logged(stored);
  }
}

void apply_record(ApplyContext& context, FinishRecord& record) {
  finish_transaction(
      context, record.id, record.verdict, record.completion,
      record.completion.shadow_writes.empty() ? FiringResult::kNoWrite : FiringResult::kWritten);
}

// Invariant (P4): the parent's vote precedes the handoff in this log, and only the handoff or the
// parent's abort removes an expected firing. So a refused child never starts.
void apply_record(ApplyContext& context, HandoffRecord& record) {
  if (!context.state.get_handoff_channel(record.source)
           .mark_received(record.firing.handoff_sequence)) {
    return;
  }
  ExpectedFiring* expected = context.state.expected_firings.find(record.firing.id);
  const bool is_refused = expected != nullptr && expected->is_refused;
  if (expected != nullptr) {
    context.state.expected_firings.erase(*expected);
  }
  if (is_refused) {
    context.members.prepare_outcome(record.firing);
    context.members.record_failure(record.firing, Reason::kSiteUnreachable, false);
    context.members.settle_member(record.firing, FiringResult::kFailed);
    context.observer.on_handoff_discarded(record.firing.id);
  } else {
    add_firing(context, std::move(record.firing));
  }
}

void apply_record(ApplyContext& context, const HandoffDoneRecord& record) {
  apply_record(context, HandoffResultRecord{record.id});
  context.state.firings.erase_firing(record.id);
  context.state.unordered_firings.erase(record.id);
}

void apply_record(ApplyContext& context, const HandoffResultRecord& record) {
  if (Firing* firing = context.state.firings.find_for_update(record.id)) {
    relink_step(*firing);
    if (record.result == FiringResult::kWritten) {
      context.state.first_writes.add_handoff(context.state, *firing, nullptr);
    }
    settle_member(context, *firing, record.result);
    clear_link(*firing);
  }
}

void apply_record(ApplyContext& context, const UnorderedRecord& record) {
  if (context.state.firings.find(record.id) != nullptr) {
    context.state.unordered_firings.insert(record.id);
  }
}

void apply_record(ApplyContext& context, OwnerRecord& record) {
  if (record.role.empty()) {
    context.state.outcomes.client_roles.clear_value(record.id.get_client_deadline(), record.id);
  }
  context.state.outcomes.client_roles.insert(record.id.get_client_deadline(), record.id,
                                             std::move(record.role));
}

// Invariant (P4): the contingency does not run either, because the parent may have aborted.
void apply_record(ApplyContext& context, const RefusalRecord& record) {
  ExpectedFiring* firing = context.state.expected_firings.find_for_update(record.id);
  if (firing == nullptr || std::exchange(firing->is_refused, true)) {
    return;
  }
  const Verdict verdict{Status::kRefused,
                        {Reason::kSiteUnreachable, std::string(kNoHandoffMessage)},
                        {},
                        record.refused_at,
                        {.started_at = record.refused_at}};
  const auto add_refusal = [&](const TransactionId& id, ByteView description) {
    context.state.events.add_firing(
        {}, context.state.outcomes.add_outcome(id, description, verdict, {}), record.refused_at,
        {});
  };
  add_refusal(record.id, firing->description);
  if (firing->contingency) {
    add_refusal(firing->contingency->id, firing->contingency->description);
  }
}

void apply_record(ApplyContext& context, const HandoffProgressRecord& record) {
  Firing* firing = context.state.firings.find_for_update(record.id);
  if (firing != nullptr && (firing->episode || relink_step(*firing))) {
    context.state.first_writes.add_handoff(context.state, *firing, &record.progress);
    context.members.settle_handoff(*firing, record.progress);
    context.observer.on_firing_ended(*firing);
    clear_link(*firing);
  }
}

void apply_record(ApplyContext& context, const HandoffUnknownRecord& record) {
  Firing* firing = context.state.firings.find_for_update(record.id);
  if (firing != nullptr && firing->episode && !firing->is_result_unknown()) {
    context.state.first_writes.add_handoff(context.state, *firing, nullptr);
    context.members.mark_unknown(*firing);
    context.observer.on_firing_ended(*firing);
    firing->episode->extension.is_result_unknown = true;
  }
  if (firing != nullptr && firing->episode && record.progress) {
    context.state.first_writes.add_handoff(context.state, *firing, &*record.progress);
    context.members.adopt_progress(*firing, *record.progress);
  }
}

void apply_record(ApplyContext& context, const HandoffReleaseRecord& record) {
  erase_key(context.state.handed_families, record.id);
}

void apply_record(ApplyContext& context, const StepMoveRecord& record) {
  const Firing* const stored = context.state.firings.find(record.id);
  if (stored == nullptr) {
    return;
  }
  Firing step = *stored;
  context.state.firings.erase_firing(record.id);
  step.edit_descriptions([&](TransactionInfo& info) {
    info.id = info.id == record.id ? record.new_id : record.new_contingency_id;
  });
  add_firing(context, std::move(step));
}

void StepDelayRecord::apply_to(Firing& step) const {
  const Duration shift = forward_step - correction;
  step.edit_descriptions([&](TransactionInfo& info) {
    info.event_time += shift;
    info.deadline += shift;
  });
  step.lineage.step_offset += correction;
  program::FiringOptions options = step.lineage.decode_options();
  options.extension.forward_offset += forward_step;
  if (options.hold_off) {
    options.hold_off->ends_at += shift;
  }
  step.lineage.set_options(options);
}

void apply_record(ApplyContext& context, const StepDelayRecord& record) {
  if (Firing* step = context.state.firings.find_for_update(record.id)) {
    record.apply_to(*step);
  }
}

void apply_record(ApplyContext& context, const HandoffOverdueRecord& record) {
  if (const Firing* firing = context.state.firings.find(record.id)) {
    const Error error{Reason::kSiteUnreachable, std::string(kOverdueHandoffMessage)};
    context.state.outcomes.add_outcome(firing->id, firing->description,
                                       {Status::kOutcomeUnknown, error, {}, record.reported_at},
                                       {});
  }
}

}  // namespace firmdb::state
