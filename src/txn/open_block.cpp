#include "txn/open_block.h"

#include "base/assert.h"
#include "base/prefetch.h"

namespace firmdb::txn {
namespace {

constexpr std::size_t kTypicalSlotCount = 16;
constexpr std::size_t kTypicalParticipantCount = 8;
constexpr std::size_t kInitialBufferBytes = 1000;
/// Returned text is seldom near its bound, so that only limits a block's values to 32 times its
/// size.
constexpr std::size_t kReturnedBytesDivisor = 32;

void append_bytes(Bytes& buffer, ByteView bytes) {
  if (buffer.empty()) {
    buffer.reserve(kInitialBufferBytes);
  }
  buffer.append(bytes);
  // The next slot's bytes.
  prefetch_bytes(buffer.data() + buffer.size(), 2 * bytes.size());
}

/// Replaces the contents of `scratch` by the slot's header for participant `shard`.
void encode_parent_header(const AttemptPlan& plan, ShardId shard, ByteWriter& scratch) {
  ByteWriter children;
  for (const state::ExpectedFiring& child : plan.remote_children) {
    if (get_home_shard(child.id) == shard) {
      encode_to(children, child);
    }
  }
  state::SlotHeader header = plan.header;
  header.children = children.get_view();
  encode_temporary(header, scratch);
}

}  // namespace

Slot OpenBlock::add_slot(Transaction& owner, const AttemptPlan& plan,
                         const program::WriteSet& writes, ByteWriter& scratch) {
  FIRMDB_ASSERT(!is_sealed && slots.size() < state::kMaxSlotCount && !writes.parts.empty());
  const auto slot = static_cast<Slot>(slots.size());
  const SlotMask mask = state::to_mask(slot);
  const state::SlotHeader& slot_header = plan.header;
  slots.reserve(kTypicalSlotCount);
  participants.reserve(kTypicalParticipantCount);
  slots.push_back({&owner, slot_header.deadline, slot_header.recovery_lead, plan.control_point,
                   plan.timestamp});
  const Bytes fence_work = plan.fence_work ? encode_bytes(*plan.fence_work) : Bytes();
  if (plan.fence_work && plan.fence_work->subject.family != 0) {
    slots.back().fence_timestamp = plan.fence_work->subject.max_timestamp;
  }
  stages[static_cast<std::size_t>(SlotStage::kVoting)] |= mask;
  awaiting_parent |= slot_header.parent ? mask : 0;
  needing_validation |= plan.needs_validation ? mask : 0;
  with_children |= plan.has_children ? mask : 0;
  from_clients |= slot_header.transaction.is_from_client() ? mask : 0;

  append_bytes(home_slots,
               encode_temporary(state::HomeSlot{slot_header.transaction, slot_header.deadline,
                                                plan.timeline, plan.completion},
                                scratch));
  byte_count +=
      scratch.size() + writes.bytes.size() + (writes.returned.max_bytes / kReturnedBytesDivisor);
  const std::size_t header_bytes = encode_temporary(slot_header, scratch).size();
  for (const program::WriteSet::Part& part : writes.parts) {
    Participant* participant = find_participant(part.shard);
    if (participant == nullptr) {
      participant =
          &add_participant(part.shard, {.header = header, .deadline = slot_header.deadline});
    }
    site::Prepare& prepare = participant->prepare;
    participant->unvoted_slots |= mask;
    prepare.slots |= mask;
    if (part.is_guard_only) [[unlikely]] {
      guard_only_slots += encode_bytes(state::ShardSlots{part.shard, mask});
    }
    prepare.predicted_slots |= plan.is_predicted && plan.verifying_shard != part.shard ? mask : 0;
    prepare.deadline = std::min(prepare.deadline, slot_header.deadline);
    if (plan.remote_children.empty()) {
      scratch.truncate(header_bytes);
    } else {
      encode_parent_header(plan, part.shard, scratch);
      byte_count += scratch.size();
    }
    scratch.write_varint(writes.get_work(part).size() + fence_work.size());
    scratch.write_raw(writes.get_work(part));
    scratch.write_raw(fence_work);
    byte_count += fence_work.size();
    append_bytes(prepare.work, scratch.get_view());
  }
  return slot;
}

SlotMask OpenBlock::get_slots(SlotStage first, SlotStage last) const {
  SlotMask mask = 0;
  for (auto index = static_cast<std::size_t>(first); index <= static_cast<std::size_t>(last);
       ++index) {
    mask |= stages[index];
  }
  return mask;
}

void OpenBlock::set_stage(SlotMask mask, SlotStage stage) {
  for (std::size_t index = 0; index < stages.size(); ++index) {
    FIRMDB_ASSERT(index <= static_cast<std::size_t>(stage) || (stages[index] & mask) == 0);
    stages[index] &= ~mask;
  }
  stages[static_cast<std::size_t>(stage)] |= mask;
}

WallTime OpenBlock::get_earliest_deadline(SlotMask mask) const {
  WallTime deadline = WallTime::max();
  for (const Slot slot : state::SlotRange(mask)) {
    deadline = std::min(deadline, slots[slot].deadline);
  }
  return deadline;
}

SlotMask OpenBlock::select_by_timestamp(SlotMask mask) const {
  const Timestamp timestamp = slots[state::get_first_slot(mask)].timestamp;
  return state::select_slots(mask, [&](Slot slot) { return slots[slot].timestamp == timestamp; });
}

OpenBlock::Participant& OpenBlock::add_participant(ShardId shard, site::Prepare prepare) {
  participant_shards.push_back(shard);
  return participants.emplace_back(Participant{.shard = shard, .prepare = std::move(prepare)});
}

OpenBlock::Participant* OpenBlock::find_participant(ShardId shard) {
  const auto* const found = std::ranges::find(participant_shards, shard);
  return found == participant_shards.end() ? nullptr
                                           : &participants[found - participant_shards.begin()];
}

bool OpenBlock::is_settled() const {
  return get_slots(SlotStage::kChosen) == state::make_leading_mask(slots.size()) &&
         std::ranges::all_of(participants, [](const Participant& participant) {
           return participant.unacknowledged_slots == 0;
         });
}

}  // namespace firmdb::txn
