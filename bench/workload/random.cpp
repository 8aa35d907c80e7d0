#include "bench/workload/random.h"

#include <algorithm>
#include <numeric>

namespace firmdb::bench {

WeightedIndex::WeightedIndex(std::span<const double> weights) : cumulative_(weights.size()) {
  std::partial_sum(weights.begin(), weights.end(), cumulative_.begin());
}

std::uint32_t WeightedIndex::draw_index(Random& random) const {
  const double target = random.draw_fraction() * cumulative_.back();
  return static_cast<std::uint32_t>(std::ranges::upper_bound(cumulative_, target) -
                                    cumulative_.begin());
}

Popularity::Popularity(std::uint32_t item_count, double exponent, Random random)
    : items_(item_count) {
  std::vector<double> weights(item_count);
  for (std::uint32_t rank = 0; rank < item_count; ++rank) {
    weights[rank] = std::pow(rank + 1, -exponent);
    items_[rank] = rank;
    std::swap(items_[rank], items_[random.draw_index(rank + 1)]);
  }
  ranks_ = WeightedIndex(weights);
}

}  // namespace firmdb::bench
