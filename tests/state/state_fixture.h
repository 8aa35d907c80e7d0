// A ShardState with one-column integer rows, driven by log records.
#pragma once

#include "state/row_edit.h"
#include "state/shard_state.h"

namespace firmdb::state {

struct TestWrite {
  Bytes key;
  /// nullopt: the row is only guarded.
  std::optional<program::AssignmentKind> kind = program::AssignmentKind::kSet;
  std::int64_t operand = 0;
  /// The row's column is the first cell of the result.
  bool is_returned = false;
};

struct TestSlot {
  /// TransactionId::sequence.
  std::uint64_t transaction = 0;
  /// In key order.
  std::vector<TestWrite> writes;
  std::optional<program::GuardShare> guard;
  WallTime deadline;
};

/// Returns the `work` of a vote or a prepare.
inline Bytes encode_slots(const std::vector<TestSlot>& slots) {
  ByteWriter writer;
  for (const TestSlot& slot : slots) {
    std::deque<Bytes> payloads;
    program::SiteWork work;
    for (const TestWrite& write : slot.writes) {
      program::RowOperation& operation = work.rows.emplace_back(RowOperation{write.key});
      if (write.kind) {
        operation.kind = program::WriteKind::kUpdate;
        operation.payload = payloads.emplace_back(
            encode_bytes(std::vector{program::Assignment{0, *write.kind, write.operand}}));
        operation.returned_columns = payloads.emplace_back(
            write.is_returned ? encode_bytes(program::ReturnedColumn()) : Bytes());
      }
    }
    if (slot.guard) {
      work.guards.push_back(*slot.guard);
    }
    encode_to(writer, SlotHeader{{0, slot.transaction}, slot.deadline});
    encode_to(writer, encode_bytes(work));
  }
  return Bytes(writer.get_view());
}

struct StateFixture {
  ShardState state{ShardId{0}, EngineOptions()};

  static BlockId make_block_id(std::uint64_t sequence) { return {ShardId{1}, Term{1}, sequence}; }

  template <typename Body>
  void apply_record(const Body& body) {
    StateObserver observer;
    state.apply_records(encode_bytes(Record(body)), observer);
  }

  void put_row(ByteView key, std::int64_t value) {
    state.rows.restore_row(key, {.timestamp = Timestamp{1}, .row = encode_bytes(Row{value})});
  }

  /// Returns a yes vote on every one of `slots`, in the block `sequence`.
  static BasicVote<Bytes> make_vote(std::uint64_t sequence, std::uint64_t proposal,
                                    const std::vector<TestSlot>& slots) {
    const SlotMask mask = make_leading_mask(slots.size());
    return {{make_block_id(sequence)}, mask, mask, 0, Timestamp{proposal}, encode_slots(slots)};
  }

  static VoteRecord to_record(const BasicVote<Bytes>& vote) {
    return {vote.header, vote.slots, vote.yes_slots, vote.promised_slots, vote.proposal, vote.work};
  }

  void log_vote(const BasicVote<Bytes>& vote) { apply_record(to_record(vote)); }

  void log_commit(std::uint64_t sequence, SlotMask slots, std::uint64_t timestamp) {
    apply_record(ResolveRecord{make_block_id(sequence), slots, Timestamp{timestamp}});
  }

  void log_abort(std::uint64_t sequence, SlotMask slots) {
    apply_record(ResolveRecord{make_block_id(sequence), slots});
  }

  /// Applies operations of the vote that starts at slot 0 of the block `sequence`.
  void log_writes(std::uint64_t sequence, const std::vector<std::uint32_t>& operation_indexes) {
    ByteWriter writes;
    AttemptId previous;
    for (const std::uint32_t index : operation_indexes) {
      encode_applied_write(writes, {make_block_id(sequence), 0}, index, previous);
    }
    apply_record(ApplyRecord{writes.get_view()});
  }

  [[nodiscard]] std::optional<std::int64_t> get_value(ByteView key) const {
    const RowEntry* row = state.rows.find_row(key);
    return row != nullptr ? read_integer(row->get_latest_row(), 0) : std::nullopt;
  }
};

}  // namespace firmdb::state
