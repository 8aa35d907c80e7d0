#include "recovery/commit_index.h"

#include <absl/algorithm/container.h>

#include <span>

namespace firmdb::recovery {
namespace {

void add_shard(state::ShardList& shards, ShardId shard) {
  if (!absl::c_linear_search(shards, shard)) {
    shards.push_back(shard);
  }
}

/// Adds those of `candidates` that have `slot`.
void add_shards(state::ShardList& shards, std::span<const state::ShardSlots> candidates,
                state::Slot slot) {
  for (const auto& [shard, slots] : candidates) {
    if ((slots & state::to_mask(slot)) != 0) {
      add_shard(shards, shard);
    }
  }
}

}  // namespace

void CommitIndex::add_page(ShardId owner, ShardId peer, const state::LedgerPage& page) {
  coverage_start_ = std::max(coverage_start_, page.coverage_start);
  for (ByteReader reader(page.entries); !reader.is_at_end();) {
    state::LedgerEntry entry;
    decode_from(reader, entry);
    if (reader.has_failed()) {
      throw std::runtime_error(fmt::format("the ledger of site {} is malformed", owner));
    }
    if (entry.kind == state::LedgerEntryKind::kUnchanged) {
      add_unchanged_slot(peer, {entry.block, state::get_first_slot(entry.slots)});
    } else {
      add_entry(owner, entry);
    }
  }
}

void CommitIndex::add_entry(ShardId owner, const state::LedgerEntry& entry) {
  decltype(state::BlockRecord::participants) participants;
  std::vector<state::ShardSlots> guard_only_slots;
  if (ByteReader reader(entry.participants); !reader.is_at_end()) {
    decode_from(reader, participants);
    while (!reader.is_at_end() && !reader.has_failed()) {
      decode_from(reader, guard_only_slots.emplace_back());
    }
  }
  ByteReader transactions(entry.transactions);
  for (const state::Slot slot : state::SlotRange(entry.slots)) {
    SlotHistory& history = slots_[{entry.block, slot}];
    if (entry.kind == state::LedgerEntryKind::kDiscard) {
      add_shard(history.discarders, owner);
      history.discarded_at = entry.timestamp.value_or(Timestamp{});
    } else if (entry.timestamp) {
      history.commit_timestamp = entry.timestamp;
    } else {
      add_shard(history.voters, owner);
    }
    if (!participants.empty()) {
      decode_from(transactions, history.transaction);
      add_shards(history.participants, participants, slot);
      add_shards(history.guarding_shards, guard_only_slots, slot);
      std::ranges::sort(history.participants);
    }
  }
}

std::optional<Timestamp> CommitIndex::find_commit(const state::AttemptId& slot) const {
  const auto found = slots_.find(slot);
  return found != slots_.end() ? found->second.commit_timestamp : std::nullopt;
}

Timestamp CommitIndex::compute_coverage_start() const {
  Timestamp start = coverage_start_;
  for (const auto& [slot, history] : slots_) {
    if (history.participants.empty()) {
      start = std::max(start, history.commit_timestamp.value_or(Timestamp{}));
    }
  }
  return start;
}

}  // namespace firmdb::recovery
