// The identity of commit attempts, and of the blocks that hold them.
// The field order of these structs is part of the wire and disk formats.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/shard_id.h"
#include "program/site_work.h"
#include "replication/state_machine.h"
#include "state/slot_mask.h"

namespace firmdb::state {

using program::RowOperation;
using replication::Term;
using ShardList = absl::InlinedVector<ShardId, 8>;

struct BlockId {
  ShardId home{};
  /// The term of the home leader that started the block.
  Term term{};
  /// From 1.
  std::uint64_t sequence = 0;

  auto operator<=>(const BlockId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const BlockId& id) {
    const auto leader = (static_cast<std::uint64_t>(id.term) << 16U) | to_number(id.home);
    return Hash::combine(std::move(hash), leader, id.sequence);
  }
};

/// An attempt has a reader id while it reads, and a slot of a block once it writes.
struct AttemptId {
  /// Marks a reader id, whose `block.sequence` counts its home's readers.
  static constexpr Slot kNoSlot = kMaxSlotCount;

  BlockId block;
  Slot slot = kNoSlot;

  auto operator<=>(const AttemptId&) const = default;

  [[nodiscard]] bool has_slot() const { return slot < kMaxSlotCount; }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const AttemptId& id) {
    return Hash::combine(std::move(hash), id.block, id.slot);
  }
};

struct BlockSlots {
  BlockId block;
  SlotMask slots = 0;
};

struct BlockHeader {
  BlockId id;
  Criticality criticality = 0;
  /// None or two.
  ShardList witnesses;
};

/// What conflicts between attempts are decided by.
struct AttemptHeader {
  AttemptId id;
  TransactionId transaction;
  WallTime deadline;
  Criticality criticality = 0;
  /// Set if the parent was undecided when this attempt started.
  std::optional<TransactionId> parent;

  [[nodiscard]] ShardId get_home() const { return id.block.home; }
  /// A probe has no effect, so it preempts nothing. It names itself as its parent.
  void mark_probe() { parent = transaction; }
  [[nodiscard]] bool is_probe() const { return parent == transaction; }
};

/// What a participant learns of a slot. An encoded program::SiteWork follows it, after its size.
struct SlotHeader {
  TransactionId transaction;
  WallTime deadline;
  /// Requests for recovery arrive this long before `deadline`; negative means after it.
  Duration recovery_lead{};
  /// As in AttemptHeader.
  std::optional<TransactionId> parent;
  /// An encoded ExpectedFiring for each child whose home is this participant.
  ByteView children;
};

}  // namespace firmdb::state
