#include "state/open_slots.h"

#include <absl/algorithm/container.h>

#include "state/shard_state.h"

namespace firmdb::state {

std::vector<OpenSlots> list_undecided_votes(ShardState& state) {
  std::vector<OpenSlots> undecided;
  state.votes.get_map().visit_all([&](const VotedBlock& block) {
    for (const LoggedVote& logged : block.votes) {
      if (const SlotMask slots = logged.vote.yes_slots & ~block.resolved; slots != 0) {
        undecided.push_back({logged.vote.header, slots});
      }
    }
  });
  return undecided;
}

bool is_resolved(ShardState& state, const AttemptId& slot) {
  const VotedBlock* const block = state.votes.get_map().find(slot.block);
  return block != nullptr && (block->resolved & to_mask(slot.slot)) != 0;
}

std::vector<OpenSlots> list_dependent_slots(ShardState& state,
                                            std::span<const ShardId> lost_shards) {
  const auto is_lost = [&](ShardId shard) { return absl::c_linear_search(lost_shards, shard); };
  const auto has_lost_decider = [&](const BlockHeader& header) {
    return is_lost(header.id.home) || std::ranges::any_of(header.witnesses, is_lost);
  };
  std::vector<OpenSlots> dependent = list_undecided_votes(state);
  std::erase_if(dependent, [&](const OpenSlots& open) { return !has_lost_decider(open.header); });
  state.home_blocks.visit_all([&](const HomeBlock& home) {
    SlotMask slots = 0;
    for (const auto& [shard, written_slots] : home.block.participants) {
      slots |= has_lost_decider(home.block.header) || is_lost(shard) ? written_slots : 0;
    }
    slots = select_slots(slots, [&](Slot slot) { return !home.ballots.get_value(slot).is_chosen; });
    if (slots != 0) {
      dependent.push_back({home.block.header, slots, true});
    }
  });
  return dependent;
}

bool is_orphaned(ShardState& state, const BlockId& block) {
  const ShardFence fence = state.recovery.get_fence(block.home);
  const VotedBlock* voted =
      block.term < fence.min_term ? state.votes.get_map().find(block) : nullptr;
  if (voted == nullptr || voted->votes.empty()) {
    return false;
  }
  // The shards that are lost together share a generation.
  const ShardList& witnesses = voted->votes.front().vote.header.witnesses;
  return witnesses.empty() || std::ranges::any_of(witnesses, [&](ShardId witness) {
           return state.recovery.get_generation(witness) >= fence.generation;
         });
}

void apply_committed_writes(ShardState& state) {
  std::vector<std::tuple<Timestamp, TransactionId, AttemptId, std::uint32_t>> writes;
  state.votes.get_map().visit_all([&](const VotedBlock& block) {
    for (const LoggedVote& logged : block.votes) {
      for (std::uint32_t index = 0; index < logged.operations.size(); ++index) {
        if (const LoggedOperation& operation = logged.operations[index];
            !operation.is_done && operation.commit_timestamp != Timestamp{}) {
          ByteReader header(ByteView(logged.vote.work).substr(operation.header_offset));
          writes.emplace_back(operation.commit_timestamp, read_transaction_id(header),
                              logged.vote.get_id(), index);
        }
      }
    }
  });
  std::ranges::sort(writes);
  ByteWriter encoded;
  AttemptId previous;
  for (const auto& [timestamp, transaction, vote, index] : writes) {
    encode_applied_write(encoded, vote, index, previous);
  }
  state.votes.apply_writes({encoded.get_view()}, [](std::size_t) { return nullptr; });
}

}  // namespace firmdb::state
