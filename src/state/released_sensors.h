// The sensors of one table whose readings expired a while ago, packed in key order. They remain so
// that a query which needs one fails and names it: journal/sensor-store.md.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>

#include "state/version_log.h"

namespace firmdb::state {

/// The field order is part of the snapshot format.
struct ReleasedSensor {
  ByteView key;
  Timestamp timestamp{};
  WallTime expires_at;
  ByteView row;

  [[nodiscard]] Version to_version() const { return {timestamp, expires_at, {}, row, true}; }
};

/// Every view into the set is valid until the set changes.
class ReleasedSensors {
 public:
  /// Concatenated ReleasedSensor values. It never changes, so a snapshot can share it.
  using Block = std::shared_ptr<const Bytes>;

  /// Iterates in key order.
  class Cursor {
   public:
    /// Starts at the first sensor whose key is at least `first_key`.
    Cursor(const ReleasedSensors& sensors, ByteView first_key);

    /// Returns nullptr after the last sensor.
    [[nodiscard]] const ReleasedSensor* get_sensor() const {
      return sensor_.key.empty() ? nullptr : &sensor_;
    }
    void advance();

   private:
    using Iterator = absl::btree_map<Bytes, Block, std::less<>>::const_iterator;

    Iterator next_block_;
    Iterator end_;
    ByteReader reader_{{}};
    ReleasedSensor sensor_;
  };

  [[nodiscard]] std::optional<Version> find_version(ByteView key) const;
  /// Requires that `sensor.key` is absent.
  void add_sensor(const ReleasedSensor& sensor);
  /// Requires that `key` is present, and does not point into the set.
  void remove_sensor(ByteView key);
  void append_blocks(std::deque<Block>& blocks) const;

  [[nodiscard]] std::size_t size() const { return sensor_count_; }
  /// Includes the blocks' index and the allocator's rounding.
  [[nodiscard]] std::size_t estimate_bytes() const { return encoded_bytes_ * 5 / 4; }

 private:
  /// By a lower bound of their keys, which is above every key of the previous block. No block is
  /// empty.
  absl::btree_map<Bytes, Block, std::less<>> blocks_;
  std::size_t sensor_count_ = 0;
  std::size_t encoded_bytes_ = 0;
};

}  // namespace firmdb::state
