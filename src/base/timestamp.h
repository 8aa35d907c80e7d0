// Converts between a timestamp and the time of the clock that assigned it.
#pragma once

#include <algorithm>

#include "firmdb/types.h"

namespace firmdb {

inline Timestamp to_timestamp(WallTime time) {
  return Timestamp{
      static_cast<std::uint64_t>(std::chrono::nanoseconds(time.time_since_epoch()).count())};
}

inline WallTime to_time(Timestamp timestamp) {
  constexpr std::uint64_t kTicksPerMicrosecond = 1000;
  // The bound keeps the conversion back from overflowing.
  constexpr std::uint64_t kMaxTicks = std::uint64_t{1} << 62U;
  return WallTime(
      Duration(std::min(static_cast<std::uint64_t>(timestamp), kMaxTicks) / kTicksPerMicrosecond));
}

}  // namespace firmdb
