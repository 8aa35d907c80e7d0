// Converts values of format 2 to the current structs. An attempt becomes slot 0 of its own block.
#pragma once

#include "migration/format2_records.h"
#include "state/shard_state.h"

namespace firmdb::migration {

inline constexpr state::Slot kSlot = 0;
inline constexpr state::SlotMask kSlotMask = state::to_mask(kSlot);

state::BlockId convert_id(const format2::AttemptId& id);
state::ClockRecord convert_clock(const format2::ClockRecord& clock);
state::DeciderState convert_decider(const format2::DeciderState& decider);
state::Firing convert_firing(const format2::Firing& firing);
state::Completion convert_completion(const format2::Completion& completion);
state::CatalogChunk convert_catalog_record(const format2::CatalogRecord& record);
state::CatalogChunk convert_catalog_chunk(const format2::CatalogChunk& chunk);

/// The result points into `buffer`. Returns nullopt if `vote.work` is malformed.
std::optional<state::VoteRecord> convert_vote(const format2::Vote& vote, ByteWriter& buffer);
/// The result points into `buffer`.
state::BlockRecord convert_attempt(const format2::AttemptRecord& attempt, ByteWriter& buffer);

/// Erases the values of `blocks` for which `is_needed(Mapped&)` is false. Closes no block.
template <typename Mapped, typename Predicate>
void erase_blocks(state::BlockMap<Mapped>& blocks, Predicate is_needed) {
  constexpr state::Term kMaxTerm{std::numeric_limits<std::uint32_t>::max()};
  state::ShardList homes;
  for (const auto& [home, ids] : blocks.get_keys()) {
    homes.push_back(home);
  }
  for (const ShardId home : homes) {
    blocks.drop_closed({.floor = {.home = home, .term = kMaxTerm}}, is_needed);
  }
}

/// Applies one record of the current format to `shard`.
template <typename Record>
void apply_record(state::ShardState& shard, const Record& record,
                  state::StateObserver* observer = nullptr) {
  ByteWriter encoded;
  encode_alternative<state::Record>(encoded, record);
  state::StateObserver no_observer;
  shard.apply_records(encoded.get_view(), observer != nullptr ? *observer : no_observer);
}

}  // namespace firmdb::migration
