// Tells participants and owners the outcomes, and forgets a block once they are logged everywhere.
#include "base/assert.h"
#include "txn/decider.h"

namespace firmdb::txn {
namespace {

using namespace std::chrono_literals;

constexpr Duration kForgetDelay = 16ms;
/// An older block becomes an exception of the watermark, so that it does not hold the others open.
constexpr Duration kMaxFloorAge = 250ms;

}  // namespace

void Decider::send_resolve(const OpenBlock& block, const Participant& participant, SlotMask slots,
                           std::optional<Timestamp> commit_timestamp,
                           std::optional<Criticality> urgency) {
  slots &= participant.prepare.slots;
  if (slots != 0) {
    const WallTime deadline = block.get_earliest_deadline(slots);
    port_.send_completion(participant.shard,
                          site::Resolve{{block.header.id, slots, commit_timestamp}, deadline},
                          urgency, port_.router.is_deadline_near(participant.shard, deadline));
  }
}

// Invariant: only the leader that started an attempt proposes it, so until it does, that leader
// alone decides abort.
void Decider::drop_attempt(const AttemptId& id) {
  FIRMDB_ASSERT(can_drop_attempt(id));
  OpenBlock& block = *find_block(id.block);
  block.slots[id.slot].owner = nullptr;
  drop_slots(block, state::to_mask(id.slot));
}

// Invariant: the record that ends an attempt precedes its transaction's next one.
void Decider::drop_slots(OpenBlock& block, SlotMask slots) {
  if (slots == 0) {
    return;
  }
  if (!block.is_sealed) {
    seal_block(block);
  }
  block.set_stage(slots, SlotStage::kChosen);
  block.dropped |= slots;
  port_.log.append_record(state::BallotRecord{
      {.block = block.header.id,
       .slots = slots,
       .step = state::BallotStep::kLearn,
       .input = {.accepted = state::Acceptance{state::kRevokeBallot}, .is_chosen = true}},
      port_.get_shard()});
  port_.log.expedite_top_class(block.header.criticality);
  for (const Participant& participant : block.participants) {
    send_resolve(block, participant, slots, std::nullopt, std::nullopt);
  }
  forget_if_settled(block);
}

void Decider::abort_slots(OpenBlock& block, SlotMask slots) {
  // An earlier owner's callback may have dropped some.
  slots &= block.get_unproposed_slots();
  drop_slots(block, slots);
  notify_aborts(block, slots);
}

void Decider::notify_aborts(OpenBlock& block, SlotMask slots) {
  // Children first, whose slots follow their parent's, because a parent's abort ends them.
  while (slots != 0) {
    const auto slot = static_cast<Slot>(std::bit_width(slots) - 1);
    slots &= ~state::to_mask(slot);
    if (Transaction* owner = std::exchange(block.slots[slot].owner, nullptr)) {
      listener_.on_attempt_aborted(*owner, block.slots[slot].voted_at,
                                   block.slots[slot].proposed_at);
    }
  }
}

void Decider::announce_outcome(const OpenBlock& block, SlotMask slots,
                               const state::DeciderState& proof) {
  for (const Participant& participant : block.participants) {
    const SlotMask own_slots = slots & participant.prepare.slots;
    if (own_slots != 0 &&
        port_.router.is_deadline_near(participant.shard, block.get_earliest_deadline(own_slots))) {
      send_resolve(block, participant, own_slots, proof.get_commit_timestamp(), kMaxCriticality);
    }
  }
}

void Decider::learn_outcome(OpenBlock& block, SlotMask slots, state::DeciderState proof,
                            ShardId witness) {
  if (slots == 0) {
    return;
  }
  block.set_stage(slots, SlotStage::kLearned);
  block.revocations.remove_slots(slots);
  proof.is_chosen = true;
  append_step(block, slots, state::BallotStep::kLearn, proof, witness);
  // Invariant: what a triggered transaction does next follows this record in the log. A client's
  // answer does not, so it waits.
  if (proof.has_accepted_abort()) {
    notify_aborts(block, slots & ~block.from_clients);
  }
}

void Decider::prefetch_owners(const OpenBlock& block, SlotMask slots, PrefetchStage stage) const {
  for (const Slot slot : state::SlotRange(slots)) {
    if (const Transaction* owner = block.slots[slot].owner) {
      listener_.prefetch_owner(*owner, stage);
    }
  }
}

void Decider::on_slots_chosen(const BlockId& id, SlotMask slots,
                              const state::DeciderState& decider) {
  OpenBlock& block = *find_block(id);
  const std::optional<Timestamp> commit_timestamp = decider.get_commit_timestamp();
  FIRMDB_ASSERT(!commit_timestamp || (slots & (block.dropped | block.get_unproposed_slots())) == 0);
  slots &= ~block.dropped;
  if (slots == 0) {
    return;
  }
  prefetch_owners(block, slots, PrefetchStage::kBucket);
  block.set_stage(slots, SlotStage::kChosen);
  block.revocations.remove_slots(slots);
  const bool is_late = decider.accepted->ballot != state::kCommitBallot;
  if (is_late) {
    // The record of the outcome follows.
    port_.log.expedite_entry(block.get_earliest_deadline(slots));
  }
  for (Participant& participant : block.participants) {
    participant.unacknowledged_slots |= slots & participant.prepare.slots;
    send_resolve(block, participant, slots, commit_timestamp,
                 is_late ? std::optional(kMaxCriticality) : std::nullopt);
  }
  block.resend_count = 0;
  block.resend_at = port_.node.now.monotonic + kResendInterval;
  arm_timer(block, block.resend_at);
  if (!commit_timestamp) {
    notify_aborts(block, slots);
    return;
  }
  if (!is_late && !block.header.witnesses.empty()) {
    cancel_recovery(block, slots, decider);
  }
  port_.log.observe_timestamp(*commit_timestamp);
  prefetch_owners(block, slots, PrefetchStage::kNode);
  for (const Slot slot : state::SlotRange(slots)) {
    block.slots[slot].owner = nullptr;
  }
}

void Decider::cancel_recovery(const OpenBlock& block, SlotMask slots,
                              const state::DeciderState& decider) {
  Duration round_trip{};
  for (const Participant& participant : block.participants) {
    round_trip = std::max(round_trip, port_.router.get_round_trip(participant.shard));
  }
  // The outcome and the request each travel for half of that.
  slots = state::select_slots(slots, [&](Slot slot) {
    return block.slots[slot].deadline - block.slots[slot].recovery_lead < get_time() + round_trip;
  });
  if (slots != 0) {
    const site::BallotMessage outcome{{block.header.id, slots, block.get_earliest_deadline(slots),
                                       block.header.criticality, state::BallotStep::kLearn,
                                       decider}};
    port_.router.send_message(block.header.witnesses.front(), outcome,
                              {kCompletionPriority, site::kCompletionLifetime, true});
  }
}

void Decider::resend_outcomes(const OpenBlock& block, const Participant& participant) {
  if (participant.unacknowledged_slots == 0) {
    return;
  }
  for (const auto& [slots, decider] : logged_blocks_.find(block.header.id)
                                          ->ballots.list_groups(participant.unacknowledged_slots)) {
    send_resolve(block, participant, slots, decider.get_commit_timestamp(), std::nullopt);
  }
}

// A lost site would keep the block open for good. Invariant: a forgotten block means abort to home
// and to its witnesses, so the site learns the same outcome when it returns and asks.
void Decider::waive_abort_acknowledgements(OpenBlock& block, Participant& participant) {
  if (participant.unacknowledged_slots == 0) {
    return;
  }
  for (const auto& [slots, decider] : logged_blocks_.find(block.header.id)
                                          ->ballots.list_groups(participant.unacknowledged_slots)) {
    participant.unacknowledged_slots &= decider.get_commit_timestamp() ? state::kAllSlots : ~slots;
  }
  forget_if_settled(block);
}

void Decider::handle_resolved(ShardId participant, const site::Resolved& message) {
  for (const auto& [id, slots] : message.blocks) {
    OpenBlock* block = find_block(id);
    if (Participant* sender = block != nullptr ? block->find_participant(participant) : nullptr) {
      sender->unacknowledged_slots &= ~slots;
      forget_if_settled(*block);
    }
  }
}

state::ShardList Decider::list_unacknowledged_shards(const AttemptId& id) const {
  state::ShardList shards;
  if (const OpenBlock* block = find_block(id.block)) {
    for (const Participant& participant : block->participants) {
      if ((participant.unacknowledged_slots & state::to_mask(id.slot)) != 0) {
        shards.push_back(participant.shard);
      }
    }
  }
  return shards;
}

// Invariant (P1): a block is forgotten only after each participant has logged every commit.
void Decider::forget_if_settled(OpenBlock& block) {
  if (block.is_settled() && !std::exchange(block.is_forgetting, true)) {
    settled_blocks_.blocks.push_back(block.header.id);
    forget_at_ = std::min(forget_at_, port_.node.now.monotonic + kForgetDelay);
  }
}

void Decider::handle_inquiry(ShardId participant, const site::Inquire& inquiry) {
  const BlockId next_block{port_.get_shard(), port_.term, block_count_ + 1};
  for (const auto& [id, slots] : inquiry.blocks) {
    if (id.home != port_.get_shard() || id >= next_block) {
      continue;
    }
    const OpenBlock* block = find_block(id);
    const auto send_outcome = [&, &block_id = id](SlotMask group,
                                                  std::optional<Timestamp> commit_timestamp) {
      if (group != 0) {
        port_.send_recovery(participant,
                            site::Resolve{{block_id, group, commit_timestamp}, get_time()});
      }
    };
    // Invariant: a block that this leader lacks is forgotten, or was never logged nor proposed.
    send_outcome(block == nullptr ? slots : slots & block->dropped, std::nullopt);
    const SlotMask chosen_slots =
        block == nullptr ? 0 : slots & block->get_slots(SlotStage::kChosen) & ~block->dropped;
    if (chosen_slots != 0) {
      for (const auto& [group, decider] :
           logged_blocks_.find(id)->ballots.list_groups(chosen_slots)) {
        send_outcome(group, decider.get_commit_timestamp());
      }
    }
  }
}

// Invariant: `blocks_` has every block that the log has not forgotten. A block of an earlier term
// that it lacks was never logged, so this also closes those that this leader never saw.
state::Watermark Decider::make_watermark(std::size_t max_exception_count) const {
  state::Watermark watermark{{port_.get_shard(), port_.term, block_count_ + 1}};
  for (const auto& [id, block] : blocks_) {
    if (port_.node.now.monotonic - block->created_at < kMaxFloorAge ||
        watermark.exceptions.size() == max_exception_count) {
      watermark.floor = id;
      break;
    }
    watermark.exceptions.push_back(id);
  }
  return watermark;
}

}  // namespace firmdb::txn
