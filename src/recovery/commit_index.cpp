#include "recovery/commit_index.h"

#include <absl/algorithm/container.h>

namespace firmdb::recovery {
namespace {

void add_shard(state::ShardList& shards, ShardId shard) {
  if (!absl::c_linear_search(shards, shard)) {
    shards.push_back(shard);
  }
}

}  // namespace

void CommitIndex::add_page(ShardId owner, const state::LedgerPage& page) {
  coverage_start_ = std::max(coverage_start_, page.coverage_start);
  for (ByteReader reader(page.entries); !reader.is_at_end();) {
    state::LedgerEntry entry;
    decode_from(reader, entry);
    if (reader.has_failed()) {
      throw std::runtime_error(fmt::format("the ledger of site {} is malformed", owner));
    }
    add_entry(owner, entry);
  }
}

void CommitIndex::add_entry(ShardId owner, const state::LedgerEntry& entry) {
  const auto participants =
      decode_bytes<decltype(state::BlockRecord::participants)>(entry.participants);
  ByteReader transactions(entry.transactions);
  for (const state::Slot slot : state::SlotRange(entry.slots)) {
    SlotHistory& history = slots_[{entry.block, slot}];
    if (entry.is_discarded) {
      add_shard(history.discarders, owner);
      history.discarded_at = entry.timestamp.value_or(Timestamp{});
    } else if (entry.timestamp) {
      history.commit_timestamp = entry.timestamp;
    } else {
      add_shard(history.voters, owner);
    }
    if (participants) {
      decode_from(transactions, history.transaction);
      for (const auto& [shard, written_slots] : *participants) {
        if ((written_slots & state::to_mask(slot)) != 0) {
          add_shard(history.participants, shard);
        }
      }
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
