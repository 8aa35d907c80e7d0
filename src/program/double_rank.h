// Numbers the doubles in SQL order, so that a comparison of them is one of integers:
// journal/returned-values.md.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

namespace firmdb::program {

/// Half of the last place of the largest double. Adding less in magnitude never overflows.
inline constexpr double kDoubleAddendLimit = 0x1p970;

inline constexpr auto kInfinityRank =
    std::bit_cast<std::int64_t>(std::numeric_limits<double>::infinity());
/// As in PostgreSQL, NaN equals itself and exceeds every other value.
inline constexpr std::int64_t kNanRank = kInfinityRank + 1;

/// Adjacent doubles have adjacent ranks. That of 0 and -0 is 0.
inline std::int64_t to_rank(double value) {
  const auto magnitude = std::bit_cast<std::int64_t>(std::abs(value));
  if (magnitude > kInfinityRank) {
    return kNanRank;
  }
  return value < 0 ? -magnitude : magnitude;
}

inline double from_rank(std::int64_t rank) {
  if (rank >= kNanRank) {
    return std::numeric_limits<double>::quiet_NaN();
  }
  return rank < 0 ? -std::bit_cast<double>(-rank) : std::bit_cast<double>(rank);
}

/// Returns the lowest rank of a double whose rounded sum with the finite `addend` has at least
/// `sum_rank`, or kNanRank + 1 if none has. That sum never falls as the double rises.
inline std::int64_t find_lowest_augend_rank(std::int64_t sum_rank, double addend) {
  std::int64_t rank = -kInfinityRank;
  for (auto count = (2 * static_cast<std::uint64_t>(kInfinityRank)) + 2; count > 0;) {
    const std::int64_t middle = rank + static_cast<std::int64_t>(count / 2);
    const bool is_below = to_rank(from_rank(middle) + addend) < sum_rank;
    rank = is_below ? middle + 1 : rank;
    count = is_below ? (count - 1) / 2 : count / 2;
  }
  return rank;
}

}  // namespace firmdb::program
