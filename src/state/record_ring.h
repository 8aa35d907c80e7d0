// The most recent records of a stream, numbered consecutively and bounded in bytes.
#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace firmdb::state {

/// Consecutive records. The field order is part of the snapshot format.
struct RecordBlock {
  std::uint64_t first_sequence = 0;
  Bytes data;
  /// The offset in `data` at which each record ends.
  std::vector<std::uint32_t> end_offsets;
  /// One byte for each record, by which find_newest() skips most records.
  Bytes tags;

  [[nodiscard]] ByteView get_record(std::size_t index) const;
};

class RecordRing {
 public:
  /// Returns a number that tends to grow along the stream, if the record has one. It gets a record
  /// or a `prefix` of find_newest(), which skips the blocks whose keys are all lower or higher.
  using KeyReader = std::optional<std::uint64_t> (*)(ByteView record);

  explicit RecordRing(std::size_t capacity_bytes, KeyReader read_key = nullptr)
      : capacity_bytes_(capacity_bytes), read_key_(read_key) {}

  /// Numbers the records from `origin`, unless the ring has had an origin or a record.
  void set_origin(std::uint64_t origin);
  /// Renumbers all records, so that the stream's first one has `origin`.
  void move_origin(std::uint64_t origin);
  void append_record(ByteView record, char tag = 0);
  /// Removes and returns the oldest block if the ring is over its capacity.
  std::shared_ptr<const RecordBlock> evict_block();
  /// evict_block() calls `handler` with each block that it has removed.
  void set_eviction_handler(std::function<void(const RecordBlock&)> handler) {
    on_evicted_ = std::move(handler);
  }

  /// The sequence number of the stream's first record, whether or not that exists or is retained.
  [[nodiscard]] std::uint64_t get_origin() const { return origin_; }
  /// False until the ring has an origin or a record.
  [[nodiscard]] bool is_numbered() const { return end_sequence_ != 0; }
  [[nodiscard]] std::uint64_t get_first_sequence() const;
  [[nodiscard]] std::uint64_t get_end_sequence() const { return end_sequence_; }
  /// Requires a retained `sequence`. The view is valid until the ring changes.
  [[nodiscard]] ByteView get_record(std::uint64_t sequence) const;
  /// Returns the newest record that has `tag` and starts with `prefix`.
  [[nodiscard]] std::optional<ByteView> find_newest(char tag, ByteView prefix) const;
  [[nodiscard]] std::optional<std::uint64_t> find_newest_sequence(char tag, ByteView prefix) const;

  /// Returns the present contents, oldest first; later appends do not change them.
  [[nodiscard]] std::deque<std::shared_ptr<const RecordBlock>> share_blocks() const;
  /// Appends a block from share_blocks(). Returns false if it is malformed or out of order.
  [[nodiscard]] bool restore_block(RecordBlock block);

 private:
  struct KeyRange {
    std::uint64_t min_key = std::numeric_limits<std::uint64_t>::max();
    std::uint64_t max_key = 0;
  };

  /// `record` is in the newest block.
  void extend_key_range(ByteView record);

  std::size_t capacity_bytes_;
  KeyReader read_key_;
  std::size_t size_bytes_ = 0;
  std::uint64_t origin_ = 0;
  std::uint64_t end_sequence_ = 0;
  std::deque<std::shared_ptr<RecordBlock>> blocks_;
  /// One for each of `blocks_`.
  std::deque<KeyRange> key_ranges_;
  std::function<void(const RecordBlock&)> on_evicted_;
};

}  // namespace firmdb::state
