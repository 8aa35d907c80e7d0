// The plain children of one parent, which share a header: journal/action-cost.md. A child is plain
// if it runs at its parent's home, and has no contingency and no options of its own.
#pragma once

#include <array>

#include "state/firing.h"
#include "state/slot_mask.h"

namespace firmdb::state {

/// A child's id is its batch's id plus its index, so finding it needs no entry of its own.
inline constexpr std::uint64_t kMaxBatchSize = 16;

inline Slot get_batch_index(const TransactionId& child) {
  return static_cast<Slot>(child.sequence % kMaxBatchSize);
}
inline TransactionId get_batch_id(const TransactionId& child) {
  return {child.origin, child.sequence - get_batch_index(child)};
}

/// The field order is part of the disk format.
struct FiringBatch {
  /// No other batch has it. Other firings can have the ids of the indexes that it lacks.
  TransactionId id;
  SlotMask indexes = 0;
  Lineage lineage;
  /// Without its `action_key`.
  std::optional<EpisodeLink> episode;
  /// For each of `indexes`, with their sizes: Firing::description and EpisodeLink::action_key.
  Bytes children;

  /// Requires an id of this batch above all earlier ones.
  void add_child(const TransactionId& child, ByteView description, ByteView action_key);
};

/// Presents the children of a batch as firings, one at a time and without an allocation for each.
class BatchCursor {
 public:
  BatchCursor() = default;
  explicit BatchCursor(FiringBatch batch);

  /// The result is valid until the next call, and must not be changed.
  Firing& select_child(Slot index) {
    fill_child(index, selected_);
    return selected_;
  }
  /// Leaves the selected child as it is.
  [[nodiscard]] Firing copy_child(Slot index) const;
  void prefetch_children() const;

 private:
  void fill_child(Slot index, Firing& firing) const;

  Bytes children_;
  std::array<std::uint32_t, kMaxBatchSize> offsets_{};
  Firing selected_;
};

}  // namespace firmdb::state
