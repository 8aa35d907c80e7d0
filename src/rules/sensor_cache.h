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

/// By state::SensorIndex.
template <typename Element>
class SensorArray {
 public:
  [[nodiscard]] std::size_t size() const { return chunks_.size() * kChunkSize; }
  /// May return nullptr unless get_element() was called for `index`.
  Element* find_element(std::size_t index) {
    return index < size() && chunks_[index / kChunkSize]
               ? &(*chunks_[index / kChunkSize])[index % kChunkSize]
               : nullptr;
  }
  Element& get_element(std::size_t index) {
    if (index >= size()) [[unlikely]] {
      chunks_.resize((index / kChunkSize) + 1);
    }
    std::unique_ptr<Chunk>& chunk = chunks_[index / kChunkSize];
    if (!chunk) [[unlikely]] {
      chunk = std::make_unique<Chunk>();
    }
    return (*chunk)[index % kChunkSize];
  }

 private:
  /// Chunks are allocated on demand, so a new leader of many sensors does not stall.
  static constexpr std::size_t kChunkSize = 256;
  using Chunk = std::array<Element, kChunkSize>;

  std::vector<std::unique_ptr<Chunk>> chunks_;
};

/// Whoever gives an index to another sensor resets its element.
class SensorCaches {
 public:
  /// Resets the element if it is of another `catalog_version`.
  SensorCache& get_cache(const state::Sensor& sensor, program::CatalogVersion catalog_version) {
    SensorCache& cache = caches_.get_element(sensor.index);
    if (const auto low_bits = static_cast<std::uint32_t>(catalog_version);
        cache.catalog_version != low_bits) [[unlikely]] {
      cache = {.catalog_version = low_bits};
    }
    return cache;
  }

 private:
  SensorArray<SensorCache> caches_;
};

}  // namespace firmdb::rules
