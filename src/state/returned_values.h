// The values that committed updates return, from their participants' rows to their home's outcomes
// (docs/commit-protocol.md). The field order of these structs is part of the snapshot format.
#pragma once

#include "state/decided_blocks.h"

namespace firmdb::state {

/// What a participant has returned for a block. It keeps that until the block is closed.
struct ReturnedValues {
  Criticality criticality = 0;
  SlotMask slots = 0;
  /// Concatenated ReturnedCell values.
  Bytes cells;

  /// `row` is that after `operation`, a write of `slot`.
  void add_row(Slot slot, const RowOperation& operation, ByteView row, ByteWriter& scratch);
  /// Returns the part of `cells` that belongs to `selected_slots`.
  [[nodiscard]] Bytes select_cells(SlotMask selected_slots) const;
};

/// The committed slots of a block whose values its home has not logged.
struct AwaitedResults {
  SlotMask slots = 0;
  /// Those that have an outcome with Reason::kResultUnavailable.
  SlotMask overdue_slots = 0;
  /// They cover `slots`. A commit that recovery chose lacks the times of its votes and proposal.
  std::vector<CommitRecord> commits;

  [[nodiscard]] const CommitRecord& get_commit(Slot slot) const;
};

/// Calls `visit(const ReturnedCell&, ByteView encoding)` for each of `cells` until one is
/// malformed.
template <typename Visitor>
void visit_cells(ByteView cells, Visitor visit) {
  for (ByteReader reader(cells); !reader.is_at_end();) {
    const char* const begin = reader.get_position();
    ReturnedCell cell;
    decode_from(reader, cell);
    if (reader.has_failed() || cell.slot >= kMaxSlotCount) {
      return;
    }
    visit(cell, ByteView(begin, reader.get_position()));
  }
}

/// Returns Completion::returned_cell_count.
inline std::uint64_t count_returned_cells(const HomeSlot& slot) {
  return slot.completion.empty() ? 0 : ByteReader(slot.completion).read_varint();
}

inline Verdict make_commit_verdict(const HomeSlot& slot, const CommitRecord& commit) {
  Verdict verdict{
      Status::kCommitted, {}, commit.value.timestamp, commit.value.decided_at, slot.timeline};
  if (commit.voted_at != WallTime()) {
    verdict.timeline.voted = commit.voted_at - slot.timeline.started_at;
    verdict.timeline.proposed = commit.proposed_at - slot.timeline.started_at;
  }
  return verdict;
}

/// The decision of a committed `slot` whose values have not arrived.
Decision make_incomplete_decision(const HomeSlot& slot, const CommitRecord& commit);

}  // namespace firmdb::state
