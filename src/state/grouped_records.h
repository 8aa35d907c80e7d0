// Numbered records in groups. Each group drops its oldest record independently of the others, so
// the retained sequence numbers have holes.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace firmdb::state {

/// The field order of these two structs is part of the snapshot format.
struct GroupHead {
  Bytes key;
  /// See GroupedRecords::find_eviction_victim().
  std::uint8_t rank = 0;
  /// The group has no earlier record, although its first block can.
  std::uint64_t dropped_until = 0;
};

struct GroupBlock {
  Bytes key;
  std::vector<std::uint64_t> sequences;
  Bytes data;
  /// The offset in `data` at which each record ends.
  std::vector<std::uint32_t> end_offsets;
  /// One byte for each record, by which GroupedRecords::find_record() skips most records.
  Bytes tags;
};

/// The view is valid until its group changes.
struct NumberedRecord {
  std::uint64_t sequence = 0;
  ByteView bytes;
};

struct RecordTotals {
  std::uint64_t record_count = 0;
  std::uint64_t byte_count = 0;
};

class RecordGroup {
 public:
  [[nodiscard]] const GroupHead& get_head() const { return head_; }
  [[nodiscard]] bool is_empty() const { return parts_.empty(); }
  /// Returns the first record at or after `sequence`.
  [[nodiscard]] std::optional<NumberedRecord> find_next(std::uint64_t sequence) const;
  /// Counts the records at or after `sequence`.
  [[nodiscard]] RecordTotals count_from(std::uint64_t sequence) const;
  /// That of the newest record, whether or not it is dropped.
  [[nodiscard]] std::uint64_t get_last_sequence() const {
    return is_empty() ? head_.dropped_until - 1 : parts_.back().block->sequences.back();
  }

 private:
  friend class GroupedRecords;

  struct Part {
    /// An open snapshot can share it.
    std::shared_ptr<GroupBlock> block;
    /// The value of `appended_` before the block's first record.
    RecordTotals start;
  };

  void append_record(NumberedRecord record, char tag);
  /// Returns the part and index of find_next(), or parts_.end().
  [[nodiscard]] std::pair<std::deque<Part>::const_iterator, std::size_t> find_position(
      std::uint64_t sequence) const;

  GroupHead head_;
  /// Each has a record that is not dropped.
  std::deque<Part> parts_;
  RecordTotals appended_;
};

class GroupedRecords {
 public:
  using GroupMap = std::map<Bytes, RecordGroup, std::less<>>;
  using Blocks = std::deque<std::shared_ptr<const GroupBlock>>;

  GroupedRecords() = default;
  GroupedRecords(const GroupedRecords&) = delete;
  GroupedRecords& operator=(const GroupedRecords&) = delete;

  /// Their sequence numbers must exceed all earlier ones. `key` always has the same `rank`.
  void append_records(ByteView key, std::uint8_t rank, std::span<const NumberedRecord> records,
                      char tag = 0);
  /// Like appending the record `sequence`, and dropping all records of its group.
  void skip_record(ByteView key, std::uint64_t sequence);
  /// Drops the records of the group `key` before `end_sequence`. The group stays, even if empty.
  void drop_records(ByteView key, std::uint64_t end_sequence);
  /// Requires an empty group.
  void erase_group(ByteView key) { groups_.erase(groups_.find(key)); }
  /// Adds `offset` to all sequence numbers, modulo 2^64.
  void shift_sequences(std::uint64_t offset);

  [[nodiscard]] const GroupMap& get_groups() const { return groups_; }
  [[nodiscard]] const RecordTotals& get_totals() const { return totals_; }
  /// Returns the group with the most bytes among those of the lowest rank that has a record. Like
  /// find_oldest_group(), it returns nullptr if there is no record.
  [[nodiscard]] const RecordGroup* find_eviction_victim() const;
  [[nodiscard]] const RecordGroup* find_oldest_group() const {
    return by_age_.empty() ? nullptr : by_age_.begin()->second;
  }
  /// Returns a record that has `tag`, and for whose bytes `is_match` returns true.
  [[nodiscard]] std::optional<ByteView> find_record(
      char tag, const std::function<bool(ByteView)>& is_match) const;

  /// Returns the present blocks; later changes do not affect them.
  [[nodiscard]] Blocks share_blocks() const;
  /// All heads precede the blocks.
  void restore_head(const GroupHead& head) { groups_[head.key].head_ = head; }
  /// Appends a block from share_blocks(). Returns false if it is malformed or out of order.
  [[nodiscard]] bool restore_block(GroupBlock block);

 private:
  /// The rank, the complement of the size in bytes, and the first sequence number.
  using EvictionKey = std::tuple<std::uint8_t, std::uint64_t, std::uint64_t>;

  RecordGroup& find_or_add_group(ByteView key, std::uint8_t rank);
  /// Calls `change()`, and updates the indexes and totals for what it does to `group`.
  template <typename Change>
  void update_group(RecordGroup& group, Change change);

  GroupMap groups_;
  RecordTotals totals_;
  /// These two have the groups with a record. The key of `by_age_` is the first sequence number.
  absl::btree_map<EvictionKey, const RecordGroup*> by_eviction_order_;
  absl::btree_map<std::uint64_t, const RecordGroup*> by_age_;
};

/// Reads the records of several groups in sequence order. They must not change meanwhile.
class RecordMerger {
 public:
  /// Adds the records of `group` from `sequence` on.
  void add_group(const RecordGroup& group, std::uint64_t sequence);
  /// Returns nullopt at the end.
  [[nodiscard]] std::optional<NumberedRecord> peek_record() const {
    return heap_.empty() ? std::nullopt : std::optional(heap_.front().record);
  }
  /// Requires a record.
  void pop_record();

 private:
  struct Entry {
    NumberedRecord record;
    const RecordGroup* group = nullptr;

    [[nodiscard]] std::uint64_t get_sequence() const { return record.sequence; }
  };

  std::vector<Entry> heap_;
};

}  // namespace firmdb::state
