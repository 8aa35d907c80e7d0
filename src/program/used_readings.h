// The readings that a transaction has used, without an object for each of them.
#pragma once

#include <span>
#include <vector>

#include "firmdb/outcome.h"
#include "program/catalog.h"
#include "program/datum.h"

namespace firmdb::program {

/// As ReadingUse. Its UsedReadings has the table's name and the key.
struct UsedReading {
  WallTime sampled_at;
  WallTime expires_at;
  Timestamp version{};
  TableId table = 0;
  std::uint32_t name_offset = 0;
  std::uint32_t name_bytes = 0;

  /// Of its ReadingUse.
  [[nodiscard]] std::size_t get_encoded_bytes() const {
    return name_bytes + sizeof sampled_at + sizeof expires_at + sizeof version;
  }
};

class UsedReadings {
 public:
  /// `cells` has at least the key columns of a row of `table`. Returns the added element.
  const UsedReading& add_reading(const Table& table, const Datum* cells, WallTime sampled_at,
                                 WallTime expires_at, Timestamp version);
  /// Records that is_fresh() has skipped a reading that was usable until `time` at the latest.
  void add_skipped_reading(WallTime time) { skipped_until_ = std::max(skipped_until_, time); }
  /// The latest such time, or the epoch.
  [[nodiscard]] WallTime get_skipped_until() const { return skipped_until_; }
  /// Leaves one element for each sample, in unspecified order.
  void remove_duplicates();
  /// If the encoding exceeds `max_bytes`, keeps only the readings that expire first and fit.
  void keep_earliest(std::size_t max_bytes);

  /// Appends the encoding of decode_all().
  void encode(ByteWriter& writer) const;
  [[nodiscard]] std::size_t count_encoded_bytes() const;
  [[nodiscard]] ReadingUse decode(const UsedReading& reading) const;
  [[nodiscard]] std::vector<ReadingUse> decode_all() const;
  /// Whether `reading` is of the sensor whose key columns `cells` has, in the same `table`.
  [[nodiscard]] bool has_key(const UsedReading& reading, const Table& table, const Datum* cells,
                             ByteWriter& scratch) const;

  [[nodiscard]] bool empty() const { return readings_.empty(); }
  [[nodiscard]] std::size_t size() const { return readings_.size(); }
  [[nodiscard]] auto begin() const { return readings_.begin(); }
  [[nodiscard]] auto end() const { return readings_.end(); }
  auto begin() { return readings_.begin(); }
  auto end() { return readings_.end(); }

 private:
  [[nodiscard]] ByteView get_name(const UsedReading& reading) const {
    return {names_.get_view().data() + reading.name_offset, reading.name_bytes};
  }
  [[nodiscard]] bool has_equal_versions() const;

  std::vector<UsedReading> readings_;
  /// The encoded ReadingUse::table and ReadingUse::key of each reading.
  ByteWriter names_;
  WallTime skipped_until_;
};

}  // namespace firmdb::program
