#include "state/apply_context.h"

namespace firmdb::state {
namespace {

void add_fences(ShardState& state, const std::vector<ShardFence>& fences) {
  for (const ShardFence& fence : fences) {
    if (fence.generation <= state.recovery.get_generation(fence.shard)) {
      continue;
    }
    state.recovery.fences.extend_to(fence.shard);
    state.recovery.fences[fence.shard] = fence;
    ++state.recovery.fence_count;
    state.incarnations.by_shard.extend_to(fence.shard);
    state.incarnations.by_shard[fence.shard] = fence.incarnation;
    state.history.apply_record(PeerPointRecord{fence.shard});
  }
}

/// `started_at`, the last column, must be the time of the log entry: program/rule_hold_off.cpp.
void load_hold_off(ShardState& state, const LoadedRow& loaded) {
  std::optional<Row> row = decode_bytes<Row>(loaded.row);
  if (row && !row->empty()) {
    row->back() = state.clock.horizon - state.clock.step_offset;
    state.rows.restore_row(
        loaded.key, {state.recovery.recovered_at, state.clock.horizon - state.clock.forward_offset,
                     encode_bytes(*row)});
  }
}

}  // namespace

void apply_record(ApplyContext& context, const ShardFenceRecord& record) {
  add_fences(context.state, record.fences);
}

void apply_record(ApplyContext& context, const AdoptionRecord& record) {
  ShardState& state = context.state;
  if (state.recovery.disk_incarnation != 0) {
    return;
  }
  state.recovery.disk_incarnation = state.get_disk_incarnation();
  state.recovery.recovered_at = record.recovered_at;
  state.recovery.is_loading = true;
  state.incarnations = record.incarnations;
  add_fences(state, record.fences);
  apply_record(context, record.version);
  state.ledger.set_start(record.recovered_at);
  // An earlier snapshot would lack the loaded rows.
  state.clock.ceiling = std::max(state.clock.ceiling, record.recovered_at);
  state.clock.oldest_readable = std::max(state.clock.oldest_readable, record.recovered_at);
}

void apply_record(ApplyContext& context, const LoadRecord& record) {
  ShardState& state = context.state;
  for (ByteReader reader(record.rows); state.recovery.is_loading && !reader.is_at_end();) {
    LoadedRow loaded;
    decode_from(reader, loaded);
    if (loaded.key.empty() || loaded.row.empty() || state.rows.is_table_dropped(loaded.key) ||
        state.rows.find_row(loaded.key) != nullptr) {
      continue;
    }
    if (program::get_table_id(loaded.key) == program::kHoldOffsTable) {
      load_hold_off(state, loaded);
    } else {
      state.rows.restore_row(loaded.key,
                             {.timestamp = state.recovery.recovered_at, .row = loaded.row});
    }
  }
}

void apply_record(ApplyContext& context, const AdmissionRecord& /*record*/) {
  context.state.recovery.is_loading = false;
}

void apply_record(ApplyContext& context, const DiscardRecord& record) {
  context.state.ledger.add_outcome(record.slots, context.state.clock.ceiling,
                                   LedgerEntryKind::kDiscard);
}

void apply_record(ApplyContext& context, const SharedVoteRecord& record) {
  context.state.ledger.add_vote(record.vote, record.participants);
  apply_record(context, record.vote);
}

void apply_record(ApplyContext& context, const UnchangedSlotsRecord& record) {
  for (ByteReader reader(record.entries); !reader.is_at_end();) {
    LedgerEntry entry;
    decode_from(reader, entry);
    // The leader does not check these bytes.
    if (reader.has_failed() || entry.slots == 0 || !entry.timestamp) {
      return;
    }
    context.state.ledger.add_unchanged_slot(
        record.shard, {entry.block, get_first_slot(entry.slots)}, *entry.timestamp);
  }
}

void apply_record(ApplyContext& context, const BufferedRecords& record) {
  if (record.fence_count == context.state.recovery.fence_count) {
    context.state.apply_records(record.records, context.observer);
  }
}

}  // namespace firmdb::state
