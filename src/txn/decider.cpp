// Fills and seals blocks, collects their votes and runs their timers.
#include "txn/decider.h"

#include "base/assert.h"

namespace firmdb::txn {
namespace {

constexpr std::size_t kMaxBlockBytes = std::size_t{24} << 10U;
/// A slot waits for other slots for at most this fraction of the time to its control point.
constexpr int kBatchTimeDivisor = 16;
/// A slot that has its votes waits this many batch intervals for those of the other slots.
constexpr int kVoteIntervalFactor = 4;
/// Between two checks of the links to the witnesses of an overdue proposal.
constexpr Duration kLinkCheckInterval = std::chrono::milliseconds(1);

}  // namespace

OpenBlock* Decider::find_block(const BlockId& id) const {
  if (OpenBlock* recent = recent_blocks_[id.sequence % recent_blocks_.size()];
      recent != nullptr && recent->header.id == id) {
    return recent;
  }
  const auto found = blocks_.find(id);
  return found == blocks_.end() ? nullptr : found->second.get();
}

state::DeciderState Decider::get_logged_state(const OpenBlock& block, SlotMask group) const {
  return logged_blocks_.find(block.header.id)->ballots.get_value(state::get_first_slot(group));
}

OpenBlock& Decider::add_block(const state::BlockHeader& header) {
  OpenBlock& block =
      *blocks_.emplace_hint(blocks_.end(), header.id, std::make_unique<OpenBlock>())->second;
  block.header = header;
  recent_blocks_[header.id.sequence % recent_blocks_.size()] = &block;
  block.created_at = port_.node.now.monotonic;
  return block;
}

void Decider::on_block_forgotten(const BlockId& id) {
  OpenBlock*& recent = recent_blocks_[id.sequence % recent_blocks_.size()];
  recent = recent != nullptr && recent->header.id == id ? nullptr : recent;
  blocks_.erase(id);
}

void Decider::inherit_blocks() {
  std::vector<const state::HomeBlock*> inherited;
  logged_blocks_.visit_all([&](const state::HomeBlock& logged) { inherited.push_back(&logged); });
  std::ranges::sort(inherited, {}, [](const state::HomeBlock* logged) {
    return std::pair(-logged->block.header.criticality, logged->block.header.id);
  });
  for (const state::HomeBlock* logged : inherited) {
    inherit_block(*logged);
  }
}

void Decider::inherit_block(const state::HomeBlock& logged) {
  OpenBlock& block = add_block(logged.block.header);
  block.is_sealed = block.is_logged = true;
  for (const auto& [shard, slots] : logged.block.participants) {
    block.add_participant(shard, {.slots = slots});
  }
  const SlotMask all_slots = state::make_leading_mask(logged.offsets.size());
  SlotMask unproposed_slots = 0;
  for (const Slot index : state::SlotRange(all_slots)) {
    const state::HomeSlot slot = logged.decode_slot(index);
    OpenBlock::SlotState& added = block.slots.emplace_back();
    added.deadline = slot.deadline;
    block.from_clients |= slot.transaction.is_from_client() ? state::to_mask(index) : 0;
    if (!logged.ballots.get_value(index).is_chosen) {
      added.owner = listener_.inherit_attempt(
          {{block.header.id, index}, slot.transaction, slot.deadline, block.header.criticality});
      unproposed_slots |= added.owner == nullptr ? state::to_mask(index) : 0;
    }
  }
  block.set_stage(all_slots, SlotStage::kProposed);
  for (const auto& [slots, decider] : logged.ballots.list_groups(all_slots)) {
    if (decider.is_chosen) {
      on_slots_chosen(block.header.id, slots, decider);
      continue;
    }
    drop_slots(block, slots & unproposed_slots);
    port_.node.metrics.increment(site::Counter::kInheritedAttempts,
                                 std::popcount(slots & ~unproposed_slots));
    const SlotMask queried_slots = decider.promised == state::kCommitBallot
                                       ? query_witnesses(block, slots & ~unproposed_slots)
                                       : 0;
    revoke_slots(block, slots & ~unproposed_slots & ~queried_slots);
  }
}

AttemptId Decider::add_attempt(Transaction& owner, const AttemptPlan& plan,
                               const state::ShardList& witnesses, const program::WriteSet& writes) {
  // The slots of a block wait for each other's transfer and vote, and share their proposal.
  const bool fills_block = writes.bytes.size() >= kMaxBlockBytes || plan.locked_timestamp;
  auto open = std::ranges::find_if(unsealed_blocks_, [&](const OpenBlock* block) {
    return !fills_block && block->header.criticality == plan.criticality &&
           block->header.witnesses == witnesses;
  });
  if (open == unsealed_blocks_.end()) {
    open = unsealed_blocks_.insert(
        open,
        &add_block({{port_.get_shard(), port_.term, ++block_count_}, plan.criticality, witnesses}));
  }
  OpenBlock& block = **open;
  block.locked_timestamp = plan.locked_timestamp;
  const AttemptId id{block.header.id, block.add_slot(owner, plan, writes, scratch_)};
  block.seal_at =
      std::min(block.seal_at, find_batch_end(block, id.slot, port_.node.policy.batch_interval));
  if (fills_block || block.slots.size() == state::kMaxSlotCount ||
      block.byte_count >= kMaxBlockBytes) {
    seal_block(block);
  }
  return id;
}

MonotonicTime Decider::find_batch_end(const OpenBlock& block, Slot slot, Duration interval) const {
  const Duration delay =
      std::min(interval, (block.slots[slot].control_point - get_time()) / kBatchTimeDivisor);
  return port_.node.now.monotonic +
         (port_.node.policy.is_top(block.header.criticality) ? Duration() : delay);
}

// The prepares do not wait for the record: only the proposal needs it.
void Decider::seal_block(OpenBlock& block) {
  std::erase(unsealed_blocks_, &block);
  block.is_sealed = true;
  state::BlockRecord record{block.header, {}, block.home_slots, block.guard_only_slots};
  for (const Participant& participant : block.participants) {
    record.participants.push_back({participant.shard, participant.prepare.slots});
  }
  const ByteView participants = record.encode_participants(scratch_);
  for (Participant& participant : block.participants) {
    if (participant.shard != port_.get_shard()) {
      participant.prepare.participants = participants;
    }
    participant.prepare.clock = port_.log.get_clock();
    participant.prepare.role_version = port_.node.role_version;
    send_prepare(block, participant);
  }
  port_.log.append_record(record);
  Bytes().swap(block.home_slots);
  port_.node.metrics.increment(site::Counter::kBlocks);
  block.resend_at = port_.node.now.monotonic + kResendInterval;
  const WallTime control_point =
      std::ranges::min_element(block.slots, {}, &OpenBlock::SlotState::control_point)
          ->control_point;
  arm_timer(block, port_.node.to_monotonic(control_point));
}

void Decider::send_prepare(const OpenBlock& block, const Participant& participant) {
  const SlotMask slots = participant.unvoted_slots & block.get_slots(SlotStage::kVoting);
  WallTime deadline = WallTime::min();
  WallTime control_point = WallTime::max();
  for (const Slot slot : state::SlotRange(slots)) {
    deadline = std::max(deadline, block.slots[slot].deadline);
    control_point = std::min(control_point, block.slots[slot].control_point);
  }
  if (slots != 0) {
    const auto send_request = [&](const auto& request) {
      port_.send_request(participant.shard, request, block.header.criticality, deadline,
                         control_point);
    };
    if (block.locked_timestamp) [[unlikely]] {
      send_request(site::LockedPrepare{participant.prepare, *block.locked_timestamp});
    } else {
      send_request(participant.prepare);
    }
    // A resent prepare includes the dropped slots, whose abort may have been lost with it.
    send_resolve(block, participant, block.dropped, std::nullopt, std::nullopt);
  }
}

Transaction* Decider::find_owner(const AttemptId& id) const {
  const OpenBlock* block = find_block(id.block);
  return block != nullptr && id.slot < block->slots.size() ? block->slots[id.slot].owner : nullptr;
}

state::ShardList Decider::list_participants(const AttemptId& id) const {
  state::ShardList shards;
  for (const Participant& participant : find_block(id.block)->participants) {
    if ((participant.prepare.slots & state::to_mask(id.slot)) != 0) {
      shards.push_back(participant.shard);
    }
  }
  return shards;
}

state::ShardList Decider::list_missing_voters(const AttemptId& id) const {
  state::ShardList shards;
  for (const Participant& participant : find_block(id.block)->participants) {
    if ((participant.unvoted_slots & state::to_mask(id.slot)) != 0) {
      shards.push_back(participant.shard);
    }
  }
  return shards;
}

bool Decider::can_drop_attempt(const AttemptId& id) const {
  const OpenBlock* block = find_block(id.block);
  return block != nullptr && (block->get_unproposed_slots() & state::to_mask(id.slot)) != 0;
}

void Decider::handle_vote(ShardId participant, const site::YesVote& vote) {
  if (vote.block.term != port_.term) {
    // A deposed leader sent the prepare, and may never send the abort.
    handle_inquiry(participant, {{{vote.block, vote.slots}}});
    return;
  }
  OpenBlock* block = find_block(vote.block);
  Participant* voter =
      block != nullptr && block->is_sealed ? block->find_participant(participant) : nullptr;
  if (voter == nullptr) {
    return;
  }
  const SlotMask slots = vote.slots & voter->unvoted_slots & block->get_slots(SlotStage::kVoting);
  voter->unvoted_slots &= ~slots;
  if (voter->unvoted_slots == 0) {
    Bytes().swap(voter->prepare.work);
  }
  block->unpromised |= slots & ~vote.promised_slots;
  // Invariant: an attempt commits at or above every proposal.
  for (const Slot slot : state::SlotRange(slots)) {
    OpenBlock::SlotState& attempt = block->slots[slot];
    attempt.timestamp = std::max(attempt.timestamp, vote.proposal);
    attempt.max_timestamp =
        std::min(attempt.max_timestamp, std::max(vote.proposal, attempt.fence_timestamp));
  }
  port_.log.observe_timestamp(vote.proposal);
  advance_voted_slots(*block, slots);
}

// Invariant (P4): a child's commit is not chosen before its parent's is logged, and follows it in
// the serial order.
void Decider::release_child(const AttemptId& id, Timestamp timestamp) {
  OpenBlock& block = *find_block(id.block);
  block.awaiting_parent &= ~state::to_mask(id.slot);
  block.slots[id.slot].timestamp = std::max(block.slots[id.slot].timestamp, timestamp);
  advance_voted_slots(block, state::to_mask(id.slot));
}

void Decider::advance_voted_slots(OpenBlock& block, SlotMask slots) {
  slots &= block.get_slots(SlotStage::kVoting) & ~block.awaiting_parent;
  for (const Participant& participant : block.participants) {
    slots &= ~participant.unvoted_slots;
  }
  for (const Slot slot : state::SlotRange(slots)) {
    OpenBlock::SlotState& attempt = block.slots[slot];
    attempt.voted_at = get_time();
    // A vote promises nothing beyond that limit, so each participant checks its fences again.
    block.unpromised |= attempt.timestamp > attempt.max_timestamp ? state::to_mask(slot) : 0;
  }
  block.needing_validation |= slots & block.unpromised;
  mark_ready(block, slots & ~block.needing_validation);
  for (const Slot slot : state::SlotRange(slots & block.needing_validation)) {
    if (const SlotMask mask = state::to_mask(slot); block.is_in_stage(mask, SlotStage::kVoting)) {
      block.set_stage(mask, SlotStage::kValidating);
      listener_.on_validation_due(*block.slots[slot].owner, block.slots[slot].timestamp,
                                  (block.unpromised & mask) == 0);
    }
  }
}

void Decider::confirm_attempt(const AttemptId& id) {
  OpenBlock& block = *find_block(id.block);
  FIRMDB_ASSERT(block.is_in_stage(state::to_mask(id.slot), SlotStage::kValidating));
  mark_ready(block, state::to_mask(id.slot));
}

// Votes arrive in the order of the sites' distances. Slots that wait for the later ones share each
// further message and record.
void Decider::mark_ready(OpenBlock& block, SlotMask slots) {
  block.set_stage(slots, SlotStage::kReady);
  if (block.get_slots(SlotStage::kReady) == 0) {
    return;
  }
  for (const Slot slot : state::SlotRange(slots)) {
    block.propose_at = std::min(
        block.propose_at,
        find_batch_end(block, slot, kVoteIntervalFactor * port_.node.policy.batch_interval));
  }
  if (block.propose_at <= port_.node.now.monotonic || block.get_slots(SlotStage::kVoting) == 0) {
    ready_blocks_.push_back(block.header.id);
  } else {
    arm_timer(block, block.propose_at);
  }
}

void Decider::on_block_logged(const BlockId& id) {
  OpenBlock& block = *find_block(id);
  block.is_logged = true;
  mark_ready(block, 0);
}

void Decider::resend_to_shard(ShardId shard) {
  for (const auto& [id, block] : blocks_) {
    if (const Participant* participant =
            block->is_sealed ? block->find_participant(shard) : nullptr) {
      send_prepare(*block, *participant);
      resend_outcomes(*block, *participant);
    }
    if (std::ranges::count(block->header.witnesses, shard) > 0) {
      send_proposals(*block, block->get_slots(SlotStage::kProposed), shard);
      for (const auto& [group, revocation] : block->revocations.groups) {
        send_revocation(*block, group, shard);
      }
    }
  }
}

void Decider::arm_timer(OpenBlock& block, MonotonicTime time) {
  time = std::min(time, port_.node.now.monotonic + sched::kTypicalLifetime);
  if (time < block.timer_at) {
    block.timer_at = time;
    timers_.add_timer(time, block.header.id);
  }
}

void Decider::handle_timer(OpenBlock& block) {
  const MonotonicTime now = port_.node.now.monotonic;
  block.timer_at = MonotonicTime::max();
  const auto is_overdue = [&](Slot slot) { return block.slots[slot].control_point <= get_time(); };
  abort_slots(block, state::select_slots(block.get_unproposed_slots(), is_overdue));
  revoke_slots(block, state::select_slots(block.get_slots(SlotStage::kProposed), [&](Slot slot) {
                 return is_revocation_due(block, slot);
               }));
  const SlotMask unanswered_slots =
      state::select_slots(block.get_slots(SlotStage::kProposed), [&](Slot slot) {
        MonotonicTime& resend_at = block.slots[slot].resend_at;
        return resend_at <= now && (resend_at = now + kResendInterval) > now;
      });
  for (const ShardId witness : block.header.witnesses) {
    send_proposals(block, unanswered_slots, witness);
  }
  if (block.resend_at <= now) {
    block.resend_at = now + (kResendInterval * std::min(++block.resend_count, kMaxBackoffFactor));
    for (Participant& participant : block.participants) {
      if (port_.router.is_reachable(participant.shard)) {
        send_prepare(block, participant);
        resend_outcomes(block, participant);
      } else {
        waive_abort_acknowledgements(block, participant);
      }
    }
  }
  if (block.propose_at <= now) {
    propose_ready_slots(block);
  }
  MonotonicTime due =
      std::min(block.resend_at, block.propose_at > now ? block.propose_at : MonotonicTime::max());
  due = std::min(due, report_unknown_outcomes(block));
  for (auto& [group, revocation] : block.revocations.groups) {
    if (revocation.retry_at <= now) {
      retry_revocation(block, group, revocation);
    }
    due = std::min(due, revocation.retry_at);
  }
  for (const Slot slot :
       state::SlotRange(block.get_slots(SlotStage::kVoting, SlotStage::kProposed))) {
    due = std::min({due, block.slots[slot].resend_at,
                    std::max(block.slots[slot].relayed_revocation_at, now + kLinkCheckInterval),
                    port_.node.to_monotonic(block.slots[slot].control_point)});
  }
  if (!block.is_forgetting) {
    arm_timer(block, due);
  }
}

MonotonicTime Decider::poll() {
  const MonotonicTime now = port_.node.now.monotonic;
  timers_.run_due_timers(now, [&](const BlockId& id) {
    if (OpenBlock* block = find_block(id); block != nullptr && block->timer_at <= now) {
      handle_timer(*block);
    }
  });
  start_revocations();
  while (!ready_blocks_.empty()) {
    OpenBlock* block = find_block(ready_blocks_.back());
    ready_blocks_.pop_back();
    if (block != nullptr) {
      propose_ready_slots(*block);
    }
  }
  MonotonicTime seal_at = MonotonicTime::max();
  for (std::size_t index = 0; index < unsealed_blocks_.size();) {
    if (OpenBlock& block = *unsealed_blocks_[index]; block.seal_at <= now) {
      seal_block(block);
    } else {
      seal_at = std::min(seal_at, block.seal_at);
      ++index;
    }
  }
  if (now >= forget_at_) {
    port_.log.append_record(settled_blocks_);
    settled_blocks_.blocks.clear();
    forget_at_ = MonotonicTime::max();
  }
  return std::min({seal_at, forget_at_, timers_.get_next_time()});
}

}  // namespace firmdb::txn
