#include "participant/intent_index.h"

#include <numeric>

#include "base/assert.h"

namespace firmdb::participant {
namespace {

using Stage = PreparedAttempt::Stage;

/// About a millisecond of writes. One outcome can release more than fit in a log entry.
constexpr std::size_t kMaxApplyRecordBytes = std::size_t{8} << 10U;

// Invariant (P3): writes with one timestamp apply in the order of their transaction ids.
bool precedes(const RowIntents::Entry& left, const RowIntents::Entry& right) {
  return left.timestamp != right.timestamp
             ? left.timestamp < right.timestamp
             : left.intent->owner->header.transaction < right.intent->owner->header.transaction;
}

void prefetch_intents(const PreparedVote& vote, SlotMask slots) {
  if (slots == 0) {
    return;
  }
  const std::span<const Intent> intents =
      std::span(vote.intents)
          .first(std::min<std::size_t>(vote.intents.size(), state::kMaxSlotCount));
  for (const Intent& intent : intents) {
    __builtin_prefetch(intent.row_intents);
  }
  for (const Intent& intent : intents) {
    if (intent.row != nullptr) {
      prefetch_elements(intent.row_intents->entries);
    }
  }
}

}  // namespace

IntentIndex::IntentIndex(state::RowStore& rows, state::VoteStore& votes,
                         site::MemoryLimit& memory_limit)
    : rows_(rows), memory_limit_(memory_limit) {
  votes.get_map().visit_all([&](const state::VotedBlock& block) {
    for (const state::LoggedVote& logged : block.votes) {
      inherit_vote(logged);
    }
  });
  blocks_.visit_all([&](const Block& block) {
    for (const std::unique_ptr<PreparedVote>& vote : block.votes) {
      for (const Intent& intent : vote->intents) {
        if (intent.row != nullptr) {
          schedule_ready_writes(*intent.row_intents);
        }
      }
    }
  });
}

IntentIndex::~IntentIndex() {
  blocks_.visit_all([&](const Block& block) {
    for (const std::unique_ptr<PreparedVote>& vote : block.votes) {
      for (const Intent& intent : vote->intents) {
        if (intent.row != nullptr) {
          delete static_cast<RowIntents*>(std::exchange(intent.row->overlay, nullptr));
        }
      }
    }
  });
}

void IntentIndex::inherit_vote(const state::LoggedVote& logged) {
  std::unique_ptr<PreparedVote> vote = PreparedVote::decode_vote(logged.vote);
  FIRMDB_ASSERT(vote != nullptr && vote->intents.size() == logged.operations.size());
  resolve_rows(*vote);
  for (std::size_t index = 0; index < vote->intents.size(); ++index) {
    const state::LoggedOperation& operation = logged.operations[index];
    if (operation.is_done) {
      continue;
    }
    PreparedAttempt& attempt = *vote->intents[index].owner;
    const SlotMask mask = state::to_mask(operation.slot);
    if (operation.commit_timestamp != Timestamp{}) {
      attempt.stage = Stage::kCommitted;
      attempt.timestamp = operation.commit_timestamp;
      get_bulk_write_count(attempt) += is_bulk(attempt) ? 1 : 0;
    } else {
      attempt.stage = Stage::kUndecided;
      attempt.timestamp = logged.vote.proposal;
      attempt.is_promised = (logged.vote.promised_slots & mask) != 0;
      vote->undecided_slots |= mask;
    }
    insert_intent(vote->intents[index]);
  }
  add_vote(std::move(vote));
}

PreparedAttempt* IntentIndex::find_undecided(const AttemptId& id) const {
  PreparedAttempt* found = nullptr;
  if (const Block* block = id.has_slot() ? blocks_.find(id.block) : nullptr) {
    visit_undecided(
        *block, [&](PreparedAttempt& attempt) { found = &attempt; }, state::to_mask(id.slot));
  }
  return found;
}

void IntentIndex::resolve_rows(PreparedVote& vote) {
  std::array<std::uint32_t, state::kMaxSlotCount> hashes;
  for (std::span<Intent> rest = vote.intents; !rest.empty();) {
    const std::span<Intent> batch = rest.first(std::min(rest.size(), hashes.size()));
    rest = rest.subspan(batch.size());
    for (std::size_t index = 0; index < batch.size(); ++index) {
      hashes[index] = state::hash_key(batch[index].operation.key);
      rows_.prefetch_row(hashes[index], PrefetchStage::kBucket);
    }
    for (const std::uint32_t hash : std::span(hashes).first(batch.size())) {
      rows_.prefetch_row(hash, PrefetchStage::kNode);
    }
    for (std::size_t index = 0; index < batch.size(); ++index) {
      const state::RowEntry* row = batch[index].resolved_row =
          rows_.get_map().find(batch[index].operation.key, hashes[index]);
      if (row != nullptr && row->overlay != nullptr) {
        prefetch_object(*static_cast<const RowIntents*>(row->overlay));
      }
    }
  }
}

void IntentIndex::insert_intent(Intent& intent) {
  intent.row = intent.resolved_row != nullptr ? std::exchange(intent.resolved_row, nullptr)
                                              : &rows_.find_or_insert_row(intent.operation.key);
  if (intent.row->overlay == nullptr) {
    intent.row->overlay = new RowIntents;
  }
  RowIntents& row = *(intent.row_intents = static_cast<RowIntents*>(intent.row->overlay));
  const PreparedAttempt& owner = *intent.owner;
  const RowIntents::Entry entry{&intent,
                                owner.timestamp,
                                owner.header.deadline,
                                owner.header.criticality,
                                owner.stage == Stage::kCommitted,
                                intent.operation.kind.has_value()};
  auto* position = row.entries.end();
  while (position != row.entries.begin() && precedes(entry, position[-1])) {
    --position;
  }
  // Invariant: a vote proposes above every commit timestamp that this site has learned.
  FIRMDB_ASSERT(position >= row.entries.begin() + row.scheduled_count);
  version_budget_.add_intent(intent);
  if (position == row.entries.end()) [[likely]] {
    row.entries.push_back(entry);
  } else {
    row.entries.insert(position, entry);
  }
  ++intent.owner->vote->intent_count;
  if (!intent.operation.returned_columns.empty()) {
    ++intent.owner->returning_count;
    intent.owner->vote->returning_slots |= state::to_mask(intent.owner->header.id.slot);
  }
  memory_limit_.add_pending_write(intent.operation);
}

void IntentIndex::remove_intent(Intent& intent) {
  state::RowEntry& entry = *std::exchange(intent.row, nullptr);
  RowIntents& row = *intent.row_intents;
  row.entries.erase(std::ranges::find(row.entries, &intent, &RowIntents::Entry::intent));
  if (row.entries.empty()) {
    delete static_cast<RowIntents*>(std::exchange(entry.overlay, nullptr));
  }
  --intent.owner->vote->intent_count;
  if (PreparedAttempt& owner = *intent.owner;
      !intent.operation.returned_columns.empty() && --owner.returning_count == 0) {
    const SlotMask slot = state::to_mask(owner.header.id.slot);
    owner.vote->returning_slots &= ~slot;
    if (owner.stage == Stage::kCommitted) {
      returned_slots_[owner.header.id.block] |= slot;
    }
  }
  memory_limit_.remove_pending_write(intent.operation);
  version_budget_.remove_intent(intent);
}

void IntentIndex::add_attempt(PreparedAttempt& attempt, Timestamp proposal) {
  FIRMDB_ASSERT(attempt.stage == Stage::kNoVote);
  attempt.stage = Stage::kUndecided;
  attempt.timestamp = proposal;
  attempt.vote->undecided_slots |= state::to_mask(attempt.header.id.slot);
  for (Intent& intent : attempt.intents) {
    insert_intent(intent);
  }
}

void IntentIndex::withdraw_attempt(PreparedAttempt& attempt) {
  attempt.stage = Stage::kNoVote;
  attempt.vote->undecided_slots &= ~state::to_mask(attempt.header.id.slot);
  for (Intent& intent : attempt.intents) {
    remove_intent(intent);
  }
}

void IntentIndex::add_vote(std::unique_ptr<PreparedVote> vote) {
  blocks_.find_or_insert(vote->logged.header.id).votes.push_back(std::move(vote));
}

void IntentIndex::move_intents(PreparedAttempt& attempt, Timestamp timestamp) {
  // Invariant: an attempt commits at or above its proposal, and where it was validated.
  FIRMDB_ASSERT(timestamp >= attempt.timestamp);
  attempt.timestamp = timestamp;
  attempt.is_promised = false;
  for (Intent& intent : attempt.intents) {
    RowIntents& row = *intent.row_intents;
    auto* entry = std::ranges::find(row.entries.begin() + row.scheduled_count, row.entries.end(),
                                    &intent, &RowIntents::Entry::intent);
    entry->timestamp = timestamp;
    entry->is_committed = attempt.stage == Stage::kCommitted;
    for (; entry + 1 != row.entries.end() && precedes(entry[1], *entry); ++entry) {
      std::swap(entry[0], entry[1]);
    }
    if (row.is_deferred && attempt.stage == Stage::kCommitted) [[unlikely]] {
      // The earlier writes of the row must apply first.
      deferred_rows_.add_row(row, attempt.header.criticality);
    }
    schedule_ready_writes(row);
  }
}

void IntentIndex::fix_timestamp(PreparedAttempt& attempt, Timestamp timestamp) {
  move_intents(attempt, std::max(timestamp, attempt.timestamp));
}

void IntentIndex::prefetch_votes(const BlockId& id, PrefetchStage stage) const {
  const Block* block = blocks_.find(id);
  if (block == nullptr || block->votes.empty()) {
    return;
  }
  const PreparedVote& vote = *block->votes.front();
  if (stage == PrefetchStage::kBucket) {
    prefetch_object(vote);
  } else {
    prefetch_elements(vote.intents);
    prefetch_elements(vote.attempts);
  }
}

SlotMask IntentIndex::resolve_slots(Block& block, const state::ResolveRecord& resolution) {
  SlotMask resolved = 0;
  for (const std::unique_ptr<PreparedVote>& vote : block.votes) {
    // Only a deposed leader, whose vote was lost, can have proposed above the commit timestamp.
    if (resolution.commit_timestamp.value_or(vote->logged.proposal) < vote->logged.proposal) {
      continue;
    }
    const SlotMask slots = vote->undecided_slots & resolution.slots;
    prefetch_intents(*vote, slots);
    vote->undecided_slots &= ~slots;
    resolved |= slots;
    for (const Slot slot : state::SlotRange(slots)) {
      PreparedAttempt& attempt = vote->get_attempt(slot);
      attempt.stage = resolution.commit_timestamp ? Stage::kCommitted : Stage::kAborted;
      if (resolution.commit_timestamp) {
        if (is_bulk(attempt)) [[unlikely]] {
          get_bulk_write_count(attempt) += attempt.intents.size();
        }
        move_intents(attempt, *resolution.commit_timestamp);
        continue;
      }
      for (Intent& intent : attempt.intents) {
        state::RowEntry& row = *intent.row;
        remove_intent(intent);
        if (row.overlay != nullptr) {
          schedule_ready_writes(*intent.row_intents);
        }
      }
    }
  }
  erase_finished_votes(block);
  return resolved;
}

std::size_t IntentIndex::count_backlog(Criticality criticality) const {
  const auto counts = std::span(bulk_write_counts_).subspan(std::min(criticality, kMaxCriticality));
  return deferred_rows_.empty() ? 0 : std::reduce(counts.begin(), counts.end());
}

void IntentIndex::defer_row(RowIntents& intents) {
  Criticality criticality = 0;
  for (const auto& entry : std::span(intents.entries).subspan(intents.scheduled_count)) {
    criticality = entry.is_committed ? std::max(criticality, entry.criticality) : criticality;
  }
  deferred_rows_.add_row(intents, criticality);
}

// Invariant: an undecided intent commits at or above its position, and a later vote proposes above
// every commit timestamp. So nothing can precede a committed intent that follows no undecided one.
void IntentIndex::schedule_ready_writes(RowIntents& intents) {
  for (; intents.scheduled_count < intents.entries.size(); ++intents.scheduled_count) {
    if (!intents.entries[intents.scheduled_count].is_committed || intents.is_deferred) {
      return;
    }
    Intent* intent = intents.entries[intents.scheduled_count].intent;
    const bool is_wide = intent->owner->intents.size() > kMaxWideWritesPerRecord;
    if (ready_writes_.size() >= kMaxApplyRecordBytes ||
        (is_wide && wide_write_count_ == kMaxWideWritesPerRecord)) [[unlikely]] {
      defer_row(intents);
      return;
    }
    wide_write_count_ += is_wide ? 1 : 0;
    const PreparedVote& vote = *intent->owner->vote;
    state::encode_applied_write(ready_writes_, vote.logged.get_id(),
                                static_cast<std::uint32_t>(intent - vote.intents.data()),
                                last_ready_vote_);
    scheduled_intents_.push_back({intent, intent->row, &intents, intent->owner, &vote});
  }
}

void IntentIndex::append_ready_writes(site::LogWriter& log) {
  // One record of deferred writes is unapplied at a time, so other work runs between them.
  const bool is_resuming = !deferred_rows_.empty() && log.is_passed(resumed_record_);
  while (is_resuming && !deferred_rows_.empty() && ready_writes_.size() < kMaxApplyRecordBytes &&
         wide_write_count_ < kMaxWideWritesPerRecord) {
    schedule_ready_writes(deferred_rows_.take_next_row());
  }
  if (!ready_writes_.empty()) {
    log.append_record(state::ApplyRecord{ready_writes_.get_view()});
    ready_writes_.clear();
    last_ready_vote_ = {};
    wide_write_count_ = 0;
  }
  if (is_resuming) {
    resumed_record_ = {.entry_count = log.get_appended_entry_count()};
  }
}

void IntentIndex::on_writes_applied(std::size_t write_count) {
  constexpr std::size_t kPrefetchDistance = 8;
  FIRMDB_ASSERT(write_count <= scheduled_intents_.size());
  const auto prefetch_intent = [&](std::size_t index) {
    if (index < write_count) {
      const ScheduledIntent& scheduled = scheduled_intents_[index];
      prefetch_object(*scheduled.intent);
      prefetch_object(*scheduled.row);
      __builtin_prefetch(static_cast<const void*>(&scheduled.owner->vote));
      __builtin_prefetch(&scheduled.vote->intent_count);
    }
  };
  for (std::size_t index = 0; index < kPrefetchDistance; ++index) {
    prefetch_intent(index);
  }
  for (; write_count > 0; --write_count) {
    prefetch_intent(kPrefetchDistance);
    Intent& intent = *scheduled_intents_.front().intent;
    --scheduled_intents_.front().row->scheduled_count;
    scheduled_intents_.pop_front();
    if (const state::RowEntry& row = *intent.row;
        row.row.empty() && row.timestamp != Timestamp{} && delete_listener_) {
      delete_listener_(intent.operation.key, row.timestamp);
    }
    remove_intent(intent);
    if (is_bulk(*intent.owner)) [[unlikely]] {
      --get_bulk_write_count(*intent.owner);
    }
    if (const PreparedVote& vote = *intent.owner->vote; vote.intent_count == 0) {
      erase_finished_votes(*blocks_.find(vote.logged.header.id));
    }
  }
}

void IntentIndex::erase_finished_votes(Block& block) {
  block.votes.erase(std::remove_if(block.votes.begin(), block.votes.end(),
                                   [](const auto& vote) { return vote->intent_count == 0; }),
                    block.votes.end());
  erase_if_unused(block);
}

void IntentIndex::erase_if_unused(Block& block) {
  if (block.votes.empty() && block.resolving_slots == 0) {
    blocks_.erase(block);
  }
}

}  // namespace firmdb::participant
