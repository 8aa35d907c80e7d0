#include "bench/workload/random.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace firmdb::bench {

WeightedIndex::WeightedIndex(std::span<const double> weights) : cumulative_(weights.size()) {
  std::partial_sum(weights.begin(), weights.end(), cumulative_.begin());
  // A power of two makes the products with a fraction exact.
  guide_.resize(std::bit_ceil(weights.size()));
  for (std::size_t bucket = 0; bucket < guide_.size(); ++bucket) {
    const double fraction = static_cast<double>(bucket) / static_cast<double>(guide_.size());
    guide_[bucket] = static_cast<std::uint32_t>(
        std::ranges::upper_bound(cumulative_, fraction * get_total_weight()) - cumulative_.begin());
  }
}

std::uint32_t WeightedIndex::draw_index(Random& random) const {
  const double fraction = random.draw_fraction();
  std::uint32_t index =
      guide_[static_cast<std::size_t>(fraction * static_cast<double>(guide_.size()))];
  while (cumulative_[index] <= fraction * cumulative_.back()) {
    ++index;
  }
  return index;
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
