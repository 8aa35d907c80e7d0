#include "base/timestamp.h"
#include "state/apply_context.h"

namespace firmdb::state {
namespace {

/// protocol::kShardNumberStep has room for so many times kEventGenerationStep.
constexpr Generation kMaxEventGeneration = 999;

/// This shard was added after the recovery of `home`, so no predecessor has got its firings.
void renumber_handoffs(ShardState& state, ShardId home) {
  std::vector<std::pair<std::uint64_t, TransactionId>> handoffs;
  state.firings.visit_all([&](const Firing& firing) {
    if (get_home_shard(firing.id) == home) {
      handoffs.emplace_back(firing.handoff_sequence, firing.id);
    }
  });
  std::ranges::sort(handoffs);
  for (const auto& [sequence, id] : handoffs) {
    state.firings.find_for_update(id)->handoff_sequence =
        state.get_handoff_channel(home).sent_count++;
  }
}

/// The predecessor's events count as evicted, so that no sequence number repeats.
void skip_event_numbers(ShardState& state) {
  const WallTime time = to_time(state.recovery.recovered_at);
  const Generation generation = state.recovery.get_generation(state.shard);
  for (const EventLogKind kind : kEventLogKinds) {
    state.events.get_ring(kind).restore_totals(
        {.evicted_by_age_count = std::min(generation, kMaxEventGeneration) * kEventGenerationStep,
         .evicted_until = time,
         .findings_evicted_until = time});
  }
}

/// False if another recovery has claimed the shard since `record` was planned.
bool matches_claim(const ShardState& state, const AdoptionRecord& record) {
  return state.recovery_claim.generation == 0 ||
         std::ranges::any_of(record.fences, [&](const ShardFence& fence) {
           return fence.shard == state.shard &&
                  state.recovery_claim == RecoveryClaim{fence.generation, fence.digest};
         });
}

void add_fences(ShardState& state, const std::vector<ShardFence>& fences) {
  for (const ShardFence& fence : fences) {
    if (fence.generation <= state.recovery.get_generation(fence.shard)) {
      continue;
    }
    // Only RecoveryService::adopt_generation() logs a fence without a digest.
    const bool is_first_contact = fence.digest == 0 &&
                                  state.recovery.get_generation(fence.shard) == 0 &&
                                  fence.generation > state.recovery.get_generation(state.shard);
    state.recovery.fences.extend_to(fence.shard);
    state.recovery.fences[fence.shard] = fence;
    ++state.recovery.fence_count;
    state.incarnations.by_shard.extend_to(fence.shard);
    state.incarnations.by_shard[fence.shard] = fence.incarnation;
    state.history.apply_record(PeerPointRecord{fence.shard});
    if (is_first_contact && state.version.active >= kClusterVersion8) {
      renumber_handoffs(state, fence.shard);
    }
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
  if (state.recovery.disk_incarnation != 0 || !matches_claim(state, record)) {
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
  if (state.version.active >= kClusterVersion8) {
    skip_event_numbers(state);
  }
}

// Invariant: no fence is planned above the generation with which the shard is adopted.
void apply_record(ApplyContext& context, const RecoveryClaim& record) {
  ShardState& state = context.state;
  if (state.recovery.disk_incarnation == 0 &&
      record.generation >= state.recovery_claim.generation) {
    state.recovery_claim = record;
  }
}

void apply_record(ApplyContext& context, const RestoredSensorsRecord& record) {
  context.state.rows.sensors.add_restored_sensors(record.table, record.discarded_until,
                                                  record.sensors);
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

void apply_record(ApplyContext& context, const HomeDiscardRecord& record) {
  if (const HomeBlock* const block = context.state.home_blocks.find(record.slots.block)) {
    context.state.ledger.add_home_commit(*block, record.slots.slots, context.state.clock.ceiling,
                                         LedgerEntryKind::kDiscard);
  }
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
