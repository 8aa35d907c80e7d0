// The records that have left a stream's ring while a cursor had not passed them, grouped by table
// or procedure. A replica holds them without knowing who may read them, and the leader releases the
// groups that no cursor follows: journal/stream-cursors.md.
//
// Invariant: a record is in the ring or held, unless it precedes get_dropped_until() or its group's
// GroupHead::dropped_until. So a reader knows whether it has missed a record that it follows.
#pragma once

#include "state/grouped_records.h"
#include "state/record_ring.h"

namespace firmdb::state {

/// The field order is part of the snapshot format.
struct HeldRange {
  /// The groups do not account for the records before this one.
  std::uint64_t start_sequence = 0;
  /// The end of the last block that add_block() has examined.
  std::uint64_t end_sequence = 0;
};

class HeldRecords {
 public:
  /// Writes the key of a record's group.
  using KeyWriter = std::function<void(NumberedRecord, ByteWriter&)>;
  /// False for the key of a group that no cursor is known to follow.
  using KeyFilter = std::function<bool(ByteView)>;

  /// Holds the records of `block`, which the ring has evicted, from `first_sequence` on. Above
  /// `max_bytes`, the groups that fail `is_followed` and then the largest drop their oldest
  /// records.
  void add_block(const RecordBlock& block, std::uint64_t first_sequence, std::uint64_t max_bytes,
                 const KeyWriter& write_key, const KeyFilter& is_followed = nullptr);
  void release_records(ByteView key, std::uint64_t end_sequence) {
    records_.drop_records(key, end_sequence);
  }
  /// Follows RecordRing::move_origin() by `offset`, modulo 2^64.
  void shift_sequences(std::uint64_t offset);

  /// Any record of `ring` before the result may be lost, whatever its group.
  [[nodiscard]] std::uint64_t get_dropped_until(const RecordRing& ring) const {
    const std::uint64_t first_sequence = ring.get_first_sequence();
    return range_.end_sequence == first_sequence ? range_.start_sequence : first_sequence;
  }
  [[nodiscard]] bool is_empty() const { return records_.get_totals().record_count == 0; }
  [[nodiscard]] const GroupedRecords& get_records() const { return records_; }
  [[nodiscard]] const HeldRange& get_range() const { return range_; }

  void restore_range(const HeldRange& range) { range_ = range; }
  void restore_head(const GroupHead& head) { records_.restore_head(head); }
  [[nodiscard]] bool restore_block(GroupBlock block) {
    return records_.restore_block(std::move(block));
  }

 private:
  /// `records` are consecutive, and belong to the group `key`.
  void add_run(ByteView key, std::span<const NumberedRecord> records, std::uint64_t first_sequence);
  void evict_records(std::uint64_t max_bytes, const KeyFilter& is_followed);
  /// Drops at least `byte_count` bytes of `group`, or all.
  void drop_oldest_records(const RecordGroup& group, std::uint64_t byte_count);
  void erase_empty_groups();

  GroupedRecords records_;
  HeldRange range_;
};

}  // namespace firmdb::state
