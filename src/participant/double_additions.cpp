#include "participant/double_additions.h"

#include "program/double_rank.h"

namespace firmdb::participant {

void DoubleAdditions::add_addend(double addend) {
  Sum& sum = addend < 0 ? negative_ : positive_;
  sum.total += std::abs(addend);
  sum.count += addend != 0 ? 1 : 0;
}

void DoubleAdditions::exclude_addend(double addend) {
  Sum& sum = addend < 0 ? negative_ : positive_;
  sum.excluded += std::abs(addend);
  sum.excluded_count += addend != 0 ? 1 : 0;
}

// A rounded addition is monotonic, so only the addends of one sign matter. Each of the `count`
// additions to the row, each of those to `total` and each step here is wrong by at most half an
// epsilon of |start| + `total`. An addition of subnormal numbers is exact.
std::int64_t DoubleAdditions::Sum::compute_highest_rank(std::int64_t rank) const {
  if (count == excluded_count || std::abs(rank) >= program::kInfinityRank) {
    return rank;
  }
  const double start = program::from_rank(rank);
  const double error =
      (count + 2.0) * 2 * std::numeric_limits<double>::epsilon() * (std::abs(start) + total);
  return program::to_rank(start + (total - excluded) + error);
}

}  // namespace firmdb::participant
