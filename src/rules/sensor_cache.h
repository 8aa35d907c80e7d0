// What a leader has learned about the rules of each active sensor. It lasts for one term.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "program/catalog_source.h"
#include "program/quiet_range.h"
#include "state/sensor.h"

namespace firmdb::rules {

/// The default claims nothing.
struct SensorCache {
  /// With `has_quiet_range`: no rule matches a sample in it.
  program::QuietRange quiet_range;
  /// The low bits of the catalog version for which the other fields hold.
  std::uint32_t catalog_version = 0;
  bool has_quiet_range = false;
  /// These hold until the latest sample expires: the sensor has no open episode, and TimeRules has
  /// a timer for it if it needs one.
  bool is_episode_free = false;
  bool is_watched = false;
};

/// By state::SensorIndex. Whoever gives an index to another sensor resets its element.
class SensorCaches {
 public:
  /// Resets the element if it is of another `catalog_version`.
  SensorCache& get_cache(const state::Sensor& sensor, program::CatalogVersion catalog_version) {
    const std::size_t chunk_index = sensor.index / kChunkSize;
    if (chunk_index >= chunks_.size()) [[unlikely]] {
      chunks_.resize(chunk_index + 1);
    }
    std::unique_ptr<Chunk>& chunk = chunks_[chunk_index];
    if (!chunk) [[unlikely]] {
      chunk = std::make_unique<Chunk>();
    }
    SensorCache& cache = (*chunk)[sensor.index % kChunkSize];
    if (const auto low_bits = static_cast<std::uint32_t>(catalog_version);
        cache.catalog_version != low_bits) [[unlikely]] {
      cache = {.catalog_version = low_bits};
    }
    return cache;
  }

 private:
  /// Chunks are allocated on demand, so a new leader of many sensors does not stall.
  static constexpr std::size_t kChunkSize = 256;
  using Chunk = std::array<SensorCache, kChunkSize>;

  std::vector<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace firmdb::rules
