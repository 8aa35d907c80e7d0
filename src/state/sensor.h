// A sensor that reports, or did until recently: its key and its latest sample.
#pragma once

#include <absl/container/inlined_vector.h>

#include "state/hash_index.h"
#include "state/version_log.h"

namespace firmdb::state {

/// Dense, local to a replica, and reused after a sensor is released or retired.
using SensorIndex = std::uint32_t;

inline constexpr std::size_t kInlineSensorBytes = 40;

/// The heap bytes of a Sensor's key and row. The smallest allocation is twice the inline capacity.
constexpr std::size_t get_sensor_heap_bytes(std::size_t byte_count) {
  return byte_count <= kInlineSensorBytes ? 0 : std::max(byte_count, 2 * kInlineSensorBytes);
}

/// Includes the Sensor, its three indexes, a leader's cache of its rules and the allocator's
/// rounding. A retired sensor has no row, and size 0.
constexpr std::size_t estimate_sensor_bytes(std::size_t key_size, std::size_t row_size) {
  constexpr std::size_t kFixedBytes = 168;
  return row_size == 0 ? 0 : kFixedBytes + (get_sensor_heap_bytes(key_size + row_size) * 5 / 4);
}

/// The fields that are not listed are those of its latest Version. Only SensorStore changes it.
struct Sensor : HashLink {
  SensorIndex index = 0;
  Timestamp timestamp{};
  WallTime expires_at;
  VersionAddress previous{};
  /// The last snapshot that has saved it, or that must not.
  std::uint32_t saved_epoch = 0;
  std::uint32_t key_size : 26 = 0;
  /// It wraps around to 0 at each sample that SampleRing indexes.
  std::uint32_t unindexed_count : 5 = 0;
  std::uint32_t is_released : 1 = 0;
  /// The key, then the row.
  absl::InlinedVector<char, kInlineSensorBytes> bytes;

  [[nodiscard]] ByteView get_key() const { return {bytes.data(), key_size}; }
  /// Empty if the sensor is retired.
  [[nodiscard]] ByteView get_row() const {
    return {bytes.data() + key_size, bytes.size() - key_size};
  }
  [[nodiscard]] Version get_latest() const {
    return {timestamp, expires_at, previous, get_row(), is_released != 0};
  }
};

}  // namespace firmdb::state
