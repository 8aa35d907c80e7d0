#include "txn/result_collector.h"

namespace firmdb::txn {
namespace {

using state::Slot;
using state::SlotMask;

/// A client learns of its commit at most this long after it, and by its control point. An answer
/// for each commit would double the messages to clients.
constexpr Duration kMaxReportDelay = std::chrono::milliseconds(50);

}  // namespace

void ResultCollector::inherit_results(
    absl::FunctionRef<void(const state::AttemptHeader&)> inherit) {
  auto& awaited_results = context_.state.awaited_results;
  std::vector<state::BlockId> ids;
  awaited_results.visit_all([&](const state::AwaitedResults& awaited) {
    ids.push_back(awaited_results.get_key(awaited));
  });
  for (const state::BlockId& id : ids) {
    const state::AwaitedResults& awaited = *awaited_results.find(id);
    const state::HomeBlock& block = *context_.state.home_blocks.find(id);
    for (const Slot index : state::SlotRange(awaited.slots & ~awaited.overdue_slots)) {
      const state::HomeSlot slot = block.decode_slot(index);
      inherit({{id, index}, slot.transaction, slot.deadline, block.block.header.criticality});
    }
    on_results_awaited({id, awaited.slots});
  }
}

void ResultCollector::on_results_awaited(const state::BlockSlots& slots) {
  Collection& collection = blocks_[slots.block];
  collection.awaited_slots |= slots.slots;
  const state::HomeBlock& block = *context_.state.home_blocks.find(slots.block);
  WallTime report_at = context_.node.now.wall + kMaxReportDelay;
  for (const Slot index : state::SlotRange(slots.slots)) {
    const state::HomeSlot slot = block.decode_slot(index);
    collection.missing_cell_counts.at(index) = state::count_returned_cells(slot);
    report_at = std::min(report_at, slot.timeline.started_at + slot.timeline.control_point);
  }
  timers_.add_timer(context_.node.to_monotonic(report_at), slots.block);
}

void ResultCollector::handle_values(ShardId participant, const site::Returned& message) {
  const auto found = blocks_.find(message.block);
  if (found == blocks_.end()) {
    return;
  }
  Collection& collection = found->second;
  auto* answer = std::ranges::find(collection.answers, participant, &state::ShardSlots::shard);
  if (answer == collection.answers.end()) {
    answer = &collection.answers.emplace_back(state::ShardSlots{participant});
  }
  const SlotMask new_slots = message.slots & collection.awaited_slots & ~answer->slots;
  answer->slots |= new_slots;
  SlotMask complete_slots = 0;
  state::visit_cells(message.cells, [&](const state::ReturnedCell& cell, ByteView encoding) {
    if (const SlotMask slot = state::to_mask(cell.slot); (new_slots & slot) != 0) {
      collection.cells += encoding;
      complete_slots |= --collection.missing_cell_counts.at(cell.slot) == 0 ? slot : 0;
    }
  });
  if (complete_slots != 0) {
    append_results(message.block, complete_slots, collection);
  }
  if (collection.awaited_slots == 0) {
    blocks_.erase(found);
  }
}

void ResultCollector::append_results(const state::BlockId& id, SlotMask slots,
                                     Collection& collection) {
  const Bytes cells = std::exchange(collection.cells, {});
  absl::InlinedVector<std::pair<std::uint64_t, ByteView>, std::size_t{4} * state::kMaxSlotCount>
      sorted;
  state::visit_cells(cells, [&](const state::ReturnedCell& cell, ByteView encoding) {
    if ((slots & state::to_mask(cell.slot)) != 0) {
      sorted.emplace_back((std::uint64_t{cell.slot} << 32U) | cell.index, encoding);
    } else {
      collection.cells += encoding;
    }
  });
  std::ranges::sort(sorted, {}, [](const auto& entry) { return entry.first; });
  ByteWriter& writer = context_.scratch;
  writer.clear();
  for (const auto& [position, encoding] : sorted) {
    writer.write_raw(encoding);
  }
  collection.awaited_slots &= ~slots;
  context_.log.append_record(state::ResultRecord{id, slots, writer.get_view()});
  context_.log.expedite_top_class(context_.state.home_blocks.find(id)->block.header.criticality);
}

void ResultCollector::report_commit(const state::AttemptId& id) const {
  const state::AwaitedResults* awaited =
      id.has_slot() ? context_.state.awaited_results.find(id.block) : nullptr;
  if (awaited != nullptr &&
      (awaited->slots & ~awaited->overdue_slots & state::to_mask(id.slot)) != 0) {
    const state::HomeSlot slot = context_.state.home_blocks.find(id.block)->decode_slot(id.slot);
    report_commit_(slot.transaction,
                   state::make_incomplete_decision(slot, awaited->get_commit(id.slot)));
  }
}

void ResultCollector::handle_timer(const state::BlockId& id, Collection& collection) {
  const state::HomeBlock& block = *context_.state.home_blocks.find(id);
  const WallTime now = context_.node.now.wall;
  SlotMask overdue_slots = 0;
  WallTime next_deadline = WallTime::max();
  for (const Slot index : state::SlotRange(collection.awaited_slots & ~collection.overdue_slots)) {
    if ((collection.reported_slots & state::to_mask(index)) == 0) {
      report_commit({id, index});
    }
    if (const WallTime deadline = context_.node.get_deadline(block.decode_slot(index).transaction);
        deadline <= now) {
      overdue_slots |= state::to_mask(index);
    } else {
      next_deadline = std::min(next_deadline, deadline);
    }
  }
  collection.reported_slots = collection.awaited_slots;
  if (overdue_slots != 0) {
    collection.overdue_slots |= overdue_slots;
    context_.log.append_record(state::ResultRecord{id, overdue_slots});
    context_.log.expedite_entry(now);
  }
  if (next_deadline != WallTime::max()) {
    timers_.add_timer(context_.node.to_monotonic(next_deadline), id);
  }
}

MonotonicTime ResultCollector::poll() {
  timers_.run_due_timers(context_.node.now.monotonic, [&](const state::BlockId& id) {
    if (const auto found = blocks_.find(id); found != blocks_.end()) {
      handle_timer(id, found->second);
    }
  });
  return timers_.get_next_time();
}

}  // namespace firmdb::txn
