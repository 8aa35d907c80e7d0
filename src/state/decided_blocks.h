// What a block's home and its witnesses replicate of it.
// The field order of these structs is part of the snapshot format.
#pragma once

#include "state/records.h"
#include "state/slot_work.h"

namespace firmdb::state {

using BlockBallots = SlotGroups<DeciderState>;

/// Inlines the format of HomeSlot, which every replica of a home reads twice for each attempt.
[[gnu::always_inline]] inline HomeSlot read_home_slot(ByteReader& reader) {
  return {.transaction = read_transaction_id(reader),
          .deadline = read_time(reader),
          .timeline = {.started_at = read_time(reader),
                       .executed = read_duration(reader),
                       .voted = read_duration(reader),
                       .proposed = read_duration(reader),
                       .control_point = read_duration(reader),
                       .attempt_count = static_cast<std::uint8_t>(reader.read_varint())},
          .completion = reader.read_sized()};
}

struct HomeBlock {
  BasicBlock<Bytes> block;
  /// Where each slot's HomeSlot starts in `block.slots`.
  std::vector<std::uint32_t> offsets;
  BlockBallots ballots;
  /// The slots that have had an UnknownOutcomeRecord.
  SlotMask unknown_slots = 0;

  [[nodiscard]] HomeSlot decode_slot(Slot slot) const {
    ByteReader reader(ByteView(block.slots).substr(offsets.at(slot)));
    return read_home_slot(reader);
  }
};

struct WitnessedBlock {
  BlockBallots ballots;
};

}  // namespace firmdb::state
