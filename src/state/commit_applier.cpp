#include "state/apply_context.h"

namespace firmdb::state {
namespace {

constexpr std::size_t kTypicalSlotCount = 16;
constexpr std::string_view kUnknownOutcomeMessage =
    "no witness has answered; another record will have the outcome";

void prefetch_firings(ApplyContext& context, std::span<const HomeSlot> slots) {
  FiringStore& firings = context.state.firings;
  // One for each run of siblings, which share a batch.
  absl::InlinedVector<TransactionId, kTypicalSlotCount> ids;
  for (const HomeSlot& slot : slots) {
    const TransactionId& id = slot.transaction;
    if (!id.is_from_client() && (ids.empty() || get_batch_id(ids.back()) != get_batch_id(id))) {
      ids.push_back(id);
    }
  }
  for (const PrefetchStage stage : kPrefetchStages) {
    for (const TransactionId& id : ids) {
      firings.prefetch(id, stage);
    }
  }
  for (const TransactionId& id : ids) {
    firings.prefetch_batch(id);
  }
  for (const TransactionId& id : ids) {
    if (const Firing* firing = firings.select_firing(id)) {
      context.observer.prefetch_outcome(*firing);
    }
  }
}

void complete_commits(ApplyContext& context, const HomeBlock& block, SlotMask slots,
                      const CommitValue& value, const CommitRecord* record) {
  // Every later leader must order the children after a commit that recovery chose.
  context.state.clock.ceiling = std::max(context.state.clock.ceiling, value.timestamp);
  context.state.ledger.add_home_commit(block, slots, value.timestamp);
  absl::InlinedVector<HomeSlot, kTypicalSlotCount> committed;
  const CommitRecord commit = record != nullptr ? *record : CommitRecord{.value = value};
  SlotMask returning_slots = 0;
  for (const Slot index : SlotRange(slots)) {
    if (count_returned_cells(committed.emplace_back(block.decode_slot(index))) > 0) {
      committed.pop_back();
      returning_slots |= to_mask(index);
    }
  }
  if (returning_slots != 0) {
    AwaitedResults& awaited = context.state.awaited_results.find_or_insert(block.block.header.id);
    awaited.slots |= returning_slots;
    awaited.commits.emplace_back(commit).slots = returning_slots;
    context.observer.on_results_awaited({block.block.header.id, returning_slots});
  }
  prefetch_firings(context, committed);
  for (const HomeSlot& slot : committed) {
    Verdict verdict = make_commit_verdict(slot, commit);
    Completion completion;
    if (ByteReader reader(slot.completion); !reader.is_at_end()) {
      decode_from(reader, completion);
    }
    finish_transaction(context, slot.transaction, verdict, completion, FiringResult::kWritten);
  }
}

/// True if this shard is known to be the home and the only participant of `slot`.
bool is_local_slot(ShardState& state, const AttemptId& slot) {
  const HomeBlock* const home = state.home_blocks.find(slot.block);
  return home != nullptr &&
         std::ranges::all_of(home->block.participants, [&](const ShardSlots& participant) {
           return participant.shard == state.shard || (participant.slots & to_mask(slot.slot)) == 0;
         });
}

/// Calls `update(DeciderState&)` for the slots that are not chosen, and then completes them or
/// calls `notify`. `commit_record` is nullptr for a step of recovery.
template <typename Updater, typename Notifier>
void update_home_slots(ApplyContext& context, const BlockId& id, SlotMask slots,
                       const CommitRecord* commit_record, Updater update, Notifier notify) {
  HomeBlock* block = context.state.home_blocks.find_for_update(id);
  if (block == nullptr) {
    return;
  }
  block->ballots.add_slots(slots);
  block->ballots.update_groups(slots, [&](SlotMask group, DeciderState& decider) {
    if (decider.is_chosen) {
      return;
    }
    update(decider);
    decider.is_chosen |= block->block.header.witnesses.empty() && decider.accepted;
    if (!decider.is_chosen) {
      notify(group, decider);
      return;
    }
    context.observer.on_slots_chosen(id, group, decider);
    if (decider.accepted->commit) {
      complete_commits(context, *block, group, *decider.accepted->commit, commit_record);
    }
  });
}

}  // namespace

void apply_record(ApplyContext& context, const VoteRecord& record) {
  if (const SlotMask parent_slots = context.state.votes.apply_vote(record); parent_slots != 0) {
    for (ExpectedFiring& child :
         context.state.votes.list_children({record.header.id, parent_slots})) {
      ExpectedFiring& stored = context.state.expected_firings.find_or_insert(child.id);
      stored = std::move(child);
      context.observer.on_firing_expected(stored);
    }
  }
  context.observer.on_vote_logged(record);
}

void apply_record(ApplyContext& context, const ResolveRecord& record) {
  if (!record.commit_timestamp && context.state.expected_firings.size() > 0) {
    for (const ExpectedFiring& child :
         context.state.votes.list_children({record.block, record.slots})) {
      erase_key(context.state.expected_firings, child.id);
    }
  }
  if (record.commit_timestamp && record.block.home != context.state.shard) {
    context.state.ledger.add_outcome({record.block, record.slots}, *record.commit_timestamp);
  }
  context.state.votes.apply_resolution(record);
  context.observer.on_resolution_logged(record);
}

void apply_record(ApplyContext& context, const ApplyRecord& record) {
  context.observer.on_writes_applied(context.state.votes.apply_writes(
      record, [&](std::size_t index) { return context.observer.find_written_row(index); }));
  for (const auto& [slot, timestamp] : context.state.votes.get_unchanged_slots()) {
    if (!is_local_slot(context.state, slot)) {
      context.state.ledger.add_unchanged_slot(context.state.shard, slot, timestamp);
    }
  }
  for (const program::Key& key : context.state.rows.sensors.take_retired_keys()) {
    context.observer.on_sensor_retired(key);
  }
}

void apply_record(ApplyContext& context, const WatermarkRecord& record) {
  for (const Watermark& added : record.watermarks) {
    context.state.watermarks.merge(added);
    const Watermark& watermark = context.state.watermarks.by_home[added.floor.home];
    context.state.votes.get_map().drop_closed(
        watermark, [](const VotedBlock& block) { return !block.votes.empty(); });
    context.state.votes.get_returned_values().drop_closed(
        watermark, [](const ReturnedValues&) { return false; });
    context.state.witnessed_blocks.drop_closed(watermark,
                                               [](const WitnessedBlock&) { return false; });
  }
}

void apply_record(ApplyContext& context, const BlockRecord& record) {
  HomeBlock& block = context.state.home_blocks.insert(record.header.id);
  block.block = {record.header, record.participants, Bytes(record.slots),
                 Bytes(record.guard_only_slots)};
  block.offsets.reserve(kTypicalSlotCount);
  for (ByteReader reader(record.slots); !reader.is_at_end();) {
    block.offsets.push_back(record.slots.size() - reader.get_remaining().size());
    read_home_slot(reader);
  }
  context.observer.on_block_logged(record.header.id);
}

void apply_record(ApplyContext& context, const CommitRecord& record) {
  update_home_slots(
      context, record.block, record.slots, &record,
      [&](DeciderState& decider) {
        if (decider.promised == kCommitBallot) {
          decider = {.accepted = Acceptance{kCommitBallot, record.value}, .is_chosen = true};
        }
      },
      [](SlotMask, const DeciderState&) {});
}

void apply_record(ApplyContext& context, const BallotRecord& record) {
  const BallotRequest& request = record.request;
  const auto notify = [&](SlotMask slots, const DeciderState& decider) {
    context.observer.on_ballot_logged(record, slots, decider);
  };
  if (request.block.home == context.state.shard) {
    update_home_slots(
        context, request.block, request.slots, nullptr,
        [&](DeciderState& decider) {
          apply_ballot_step(decider, request.step, request.input, true);
        },
        notify);
    return;
  }
  // Invariant: a witness that has dropped its state of a block never votes on it again.
  if (context.state.watermarks.is_closed(request.block)) {
    return;
  }
  // Invariant: a slot accepts only against every promise that precedes this record in the log.
  BlockBallots& ballots = context.state.witnessed_blocks.find_or_insert(request.block).ballots;
  ballots.add_slots(request.slots);
  ballots.update_groups(request.slots, [&](SlotMask slots, DeciderState& decider) {
    apply_ballot_step(decider, request.step, request.input, record.partner == request.block.home);
    notify(slots, decider);
  });
}

void apply_record(ApplyContext& context, const ForgetRecord& record) {
  for (const BlockId& id : record.blocks) {
    if (context.state.awaited_results.size() > 0) {
      // A participant has acknowledged a commit without its values: it has dropped their table.
      apply_record(context, ResultRecord{id, kAllSlots});
      erase_key(context.state.awaited_results, id);
    }
    erase_key(context.state.home_blocks, id);
    context.observer.on_block_forgotten(id);
  }
}

void apply_record(ApplyContext& context, const UnknownOutcomeRecord& record) {
  HomeBlock* block = context.state.home_blocks.find_for_update(record.block);
  if (block == nullptr) {
    return;
  }
  for (const Slot index : SlotRange(record.slots & ~block->unknown_slots)) {
    const HomeSlot slot = block->decode_slot(index);
    const Firing* firing = context.state.firings.find(slot.transaction);
    if (firing != nullptr && !block->ballots.get_value(index).is_chosen) {
      const Error error{Reason::kInProgress, std::string(kUnknownOutcomeMessage)};
      context.state.outcomes.add_outcome(
          firing->id, firing->description,
          {Status::kOutcomeUnknown, error, {}, record.reported_at, slot.timeline}, {});
    }
  }
  block->unknown_slots |= record.slots;
}

void apply_record(ApplyContext& context, const FenceRecord& record) {
  context.state.fences.apply_record(record);
}

}  // namespace firmdb::state
