// How short a node is of CPU time. With more pressure, a leader serves larger batches and sheds
// sooner: docs/overload.md.
#pragma once

#include <chrono>
#include <cstdint>

#include "firmdb/types.h"

namespace firmdb {

enum class CpuPressure : std::uint8_t {
  kNone,
  /// The shard's thread competes with other threads for a CPU.
  kContended,
  /// The nodes of this machine together use most of its CPU time.
  kSaturated,
};

/// The least time from the start of one iteration of a leader's loop to the next, unless work is
/// ready.
constexpr Duration get_min_loop_interval(CpuPressure pressure) {
  using std::chrono::microseconds;
  if (pressure == CpuPressure::kNone) {
    return microseconds(400);
  }
  return microseconds(pressure == CpuPressure::kContended ? 1000 : 1500);
}

}  // namespace firmdb
