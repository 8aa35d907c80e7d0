// Bounds a double after any subset of some additions, in any order, each of which rounds.
#pragma once

#include <cstdint>

namespace firmdb::participant {

class DoubleAdditions {
 public:
  /// Requires an `addend` below program::kDoubleAddendLimit in magnitude.
  void add_addend(double addend);
  /// Leaves out an added one.
  void exclude_addend(double addend);

  /// These two bound the rank of the result for a double that starts at `rank` or beyond it.
  /// Without an addend in their direction, they return `rank`.
  [[nodiscard]] std::int64_t compute_lowest_rank(std::int64_t rank) const {
    return -negative_.compute_highest_rank(-rank);
  }
  [[nodiscard]] std::int64_t compute_highest_rank(std::int64_t rank) const {
    return positive_.compute_highest_rank(rank);
  }

 private:
  /// The magnitudes of the addends of one sign.
  struct Sum {
    /// With the excluded ones, which count toward the rounding error.
    double total = 0;
    double excluded = 0;
    std::uint32_t count = 0;
    std::uint32_t excluded_count = 0;

    [[nodiscard]] std::int64_t compute_highest_rank(std::int64_t rank) const;
  };

  Sum negative_;
  Sum positive_;
};

}  // namespace firmdb::participant
