#include "state/returned_values.h"

#include "base/assert.h"
#include "state/apply_context.h"
#include "state/late_results.h"
#include "state/row_edit.h"

namespace firmdb::state {
namespace {

constexpr std::string_view kUnavailableMessage =
    "the transaction has committed, but a site has not sent the values of its RETURNING clause by "
    "the deadline; its outcome will have them once that site answers";

Completion decode_completion(const HomeSlot& slot) {
  std::optional<Completion> completion = decode_bytes<Completion>(slot.completion);
  FIRMDB_ASSERT(completion.has_value());
  return std::move(*completion);
}

/// Returns a Completion::output with `cells`, which are ordered by index, in its result.
ByteView fill_result(ByteView output, std::span<const ReturnedCell> cells, ByteWriter& scratch) {
  ByteReader reader(output);
  std::vector<ReadingUse> readings;
  decode_from(reader, readings);
  const std::uint64_t column_count = reader.read_varint();
  for (std::uint64_t column = 0; column < column_count; ++column) {
    reader.read_sized();
    reader.skip_varint();
  }
  const std::uint64_t cell_count = reader.read_varint() * column_count;
  scratch.clear();
  const char* unwritten = output.data();
  for (std::uint64_t index = 0; index < cell_count && !cells.empty(); ++index) {
    if (index % column_count == 0) {
      reader.skip_varint();
    }
    const char* const placeholder = reader.get_position();
    read_encoded_value(reader);
    if (index == cells.front().index) {
      scratch.write_raw({unwritten, placeholder});
      scratch.write_raw(cells.front().value);
      unwritten = reader.get_position();
      cells = cells.subspan(1);
    }
  }
  scratch.write_raw({unwritten, output.data() + output.size()});
  return scratch.get_view();
}

void record_overdue_outcome(ApplyContext& context, const HomeSlot& slot,
                            const CommitRecord& commit) {
  Decision decision = make_incomplete_decision(slot, commit);
  Verdict verdict = make_commit_verdict(slot, commit);
  verdict.error = std::move(decision.error);
  Completion completion = decode_completion(slot);
  completion.output = encode_bytes(decision.readings) + encode_bytes(decision.result);
  finish_transaction(context, slot.transaction, verdict, completion, FiringResult::kWritten);
  keep_late_owner(context.state, slot.transaction);
}

}  // namespace

void ReturnedValues::add_row(Slot slot, const RowOperation& operation, ByteView row,
                             ByteWriter& scratch) {
  slots |= to_mask(slot);
  scratch.clear();
  for (ByteReader reader(operation.returned_columns);
       !reader.is_at_end() && !reader.has_failed();) {
    program::ReturnedColumn returned;
    decode_from(reader, returned);
    encode_to(scratch, ReturnedCell{slot, returned.cell_index, read_cell(row, returned.column)});
  }
  cells += scratch.get_view();
}

Bytes ReturnedValues::select_cells(SlotMask selected_slots) const {
  if ((slots & ~selected_slots) == 0) {
    return cells;
  }
  Bytes selected;
  visit_cells(cells, [&](const ReturnedCell& cell, ByteView encoding) {
    selected += (selected_slots & to_mask(cell.slot)) != 0 ? encoding : ByteView();
  });
  return selected;
}

const CommitRecord& AwaitedResults::get_commit(Slot slot) const {
  return *std::ranges::find_if(
      commits, [&](const CommitRecord& commit) { return (commit.slots & to_mask(slot)) != 0; });
}

Decision make_incomplete_decision(const HomeSlot& slot, const CommitRecord& commit) {
  const Verdict verdict = make_commit_verdict(slot, commit);
  Decision decision{verdict.status,
                    {Reason::kResultUnavailable, std::string(kUnavailableMessage)},
                    verdict.timestamp,
                    verdict.decided_at,
                    verdict.timeline};
  const Completion completion = decode_completion(slot);
  ByteReader reader(completion.output);
  decode_from(reader, decision.readings);
  decode_from(reader, decision.result);
  decision.result.rows.clear();
  return decision;
}

// Invariant: a committed slot gets one record on the outcome stream, with all its values or none.
void apply_record(ApplyContext& context, const ResultRecord& record) {
  AwaitedResults* awaited = context.state.awaited_results.find_for_update(record.block);
  if (awaited == nullptr) {
    return;
  }
  const HomeBlock& block = *context.state.home_blocks.find(record.block);
  absl::InlinedVector<ReturnedCell, std::size_t{4} * kMaxSlotCount> all_cells;
  visit_cells(record.cells, [&](const ReturnedCell& cell, ByteView) { all_cells.push_back(cell); });
  ByteWriter scratch;
  for (const Slot index : SlotRange(record.slots & awaited->slots)) {
    const auto cells = std::ranges::equal_range(all_cells, index, {}, &ReturnedCell::slot);
    const HomeSlot slot = block.decode_slot(index);
    const CommitRecord& commit = awaited->get_commit(index);
    const bool is_overdue = (awaited->overdue_slots & to_mask(index)) != 0;
    if (cells.empty()) {
      awaited->overdue_slots |= to_mask(index);
      if (!is_overdue) {
        record_overdue_outcome(context, slot, commit);
      }
      continue;
    }
    awaited->slots &= ~to_mask(index);
    Verdict verdict = make_commit_verdict(slot, commit);
    Completion completion = decode_completion(slot);
    completion.output = fill_result(completion.output, cells, scratch);
    if (is_overdue) {
      context.state.outcomes.add_late_outcome(slot.transaction, completion.description, verdict,
                                              completion.output);
    } else {
      finish_transaction(context, slot.transaction, verdict, completion, FiringResult::kWritten);
    }
  }
  if (awaited->slots == 0) {
    context.state.awaited_results.erase(*awaited);
  }
}

}  // namespace firmdb::state
