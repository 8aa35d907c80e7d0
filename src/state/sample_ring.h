// The superseded samples of one table, each of which links to its sensor's previous one. Snapshot
// reads need them for a second, and a table with history for longer: journal/history.md. All times
// are stored expiries.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "state/sensor.h"

namespace firmdb::state {

/// Invariant: every sample that expires after get_discarded_until() is a sensor's latest version or
/// on the chain from it.
class SampleRing {
 public:
  /// Stores the latest version of `sensor`.
  VersionAddress add_sample(Sensor& sensor, Timestamp superseded_at) {
    const VersionAddress address = log_.add_version(sensor.get_latest(), superseded_at);
    if (has_history_ && ++sensor.unindexed_count == 0) [[unlikely]] {
      index_sample(sensor, address);
    }
    return address;
  }
  /// As VersionLog::get_version().
  [[nodiscard]] Version get_version(VersionAddress address) const {
    return log_.get_version(address);
  }
  /// Returns nullopt if `address` is 0, or its sample is discarded.
  [[nodiscard]] std::optional<Version> find_version(VersionAddress address) const;
  /// Returns a sample of `sensor` that expires shortly after `expiry`, or 0 if the index has none.
  /// The index has every 32nd sample since the replica started.
  [[nodiscard]] VersionAddress seek_sample(SensorIndex sensor, WallTime expiry) const;
  /// Call it when the samples of `sensor` from `first_expiry` on leave its chain.
  void unindex_samples(SensorIndex sensor, WallTime first_expiry);

  [[nodiscard]] bool has_history() const { return has_history_; }
  /// With a time, it keeps the samples that expire later. Otherwise only the readable ones.
  void set_history_start(std::optional<WallTime> discarded_until);
  [[nodiscard]] WallTime get_discarded_until() const { return discarded_until_; }
  void discard_until(WallTime expiry) { discarded_until_ = std::max(discarded_until_, expiry); }
  /// Frees a bounded number of blocks. Returns false if more can be freed.
  bool free_blocks(Timestamp oldest_readable);
  /// Returns the earliest time for set_history_start() that removes `byte_count` from the history,
  /// or all but its last second. Subtracts the removed bytes from `byte_count`.
  [[nodiscard]] WallTime plan_discard(Timestamp oldest_readable, std::size_t& byte_count) const;

  [[nodiscard]] std::size_t get_block_bytes() const { return log_.get_byte_count(); }
  [[nodiscard]] std::size_t estimate_bytes() const;
  /// The part of estimate_bytes() that only snapshots need, as of the last free_blocks().
  [[nodiscard]] std::size_t get_old_version_bytes() const {
    return has_history_ ? discarded_bytes_ : estimate_bytes();
  }

  /// For snapshots.
  [[nodiscard]] const VersionLog& get_log() const { return log_; }
  void restore_block(std::uint64_t number, const VersionLog::Block& block) {
    log_.restore_block(number, block);
    discarded_block_count_ = discarded_bytes_ = 0;
  }
  void restore_history(std::uint64_t end_block_number, WallTime discarded_until);

 private:
  void index_sample(const Sensor& sensor, VersionAddress address);

  VersionLog log_;
  bool has_history_ = false;
  WallTime discarded_until_ = WallTime::min();
  /// The number and the size of the leading blocks whose samples are all discarded.
  std::size_t discarded_block_count_ = 0;
  std::size_t discarded_bytes_ = 0;
  absl::btree_map<std::pair<SensorIndex, WallTime>, VersionAddress> index_;
};

}  // namespace firmdb::state
