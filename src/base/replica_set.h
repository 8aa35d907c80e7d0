// A set of one shard's replica indexes.
#pragma once

#include <bit>
#include <initializer_list>
#include <iterator>
#include <limits>
#include <vector>

#include "base/actor.h"

namespace firmdb {

struct ReplicaSet {
  /// Visits the indexes in ascending order.
  struct Iterator {
    using iterator_category = std::forward_iterator_tag;
    using value_type = ReplicaIndex;
    using difference_type = std::ptrdiff_t;
    using pointer = void;
    using reference = ReplicaIndex;

    unsigned remaining = 0;

    constexpr ReplicaIndex operator*() const {
      return static_cast<ReplicaIndex>(std::countr_zero(remaining));
    }
    constexpr Iterator& operator++() {
      remaining &= remaining - 1;
      return *this;
    }
    constexpr Iterator operator++(int) {
      const Iterator previous = *this;
      ++*this;
      return previous;
    }
    bool operator==(const Iterator&) const = default;
  };

  /// Bit i is replica i.
  std::uint8_t mask = 0;

  [[nodiscard]] constexpr Iterator begin() const { return {mask}; }
  [[nodiscard]] static constexpr Iterator end() { return {}; }
  [[nodiscard]] constexpr bool empty() const { return mask == 0; }
  [[nodiscard]] constexpr std::size_t size() const {
    return static_cast<std::size_t>(std::popcount(mask));
  }
  [[nodiscard]] constexpr bool contains(std::size_t replica) const {
    return replica < kMaxReplicaCount && ((mask >> replica) & 1U) != 0;
  }
  [[nodiscard]] constexpr bool includes(ReplicaSet other) const { return (other - *this).empty(); }
  [[nodiscard]] constexpr std::size_t get_quorum_size() const { return (size() / 2) + 1; }
  /// True if `replicas` includes a majority of this set.
  [[nodiscard]] constexpr bool has_majority_in(ReplicaSet replicas) const {
    return (*this & replicas).size() >= get_quorum_size();
  }

  [[nodiscard]] std::vector<ReplicaIndex> to_vector() const { return {begin(), end()}; }

  /// Requires replica < kMaxReplicaCount.
  constexpr void insert(ReplicaIndex replica) { mask |= 1U << replica; }
  constexpr void erase(ReplicaIndex replica) { mask &= ~(1U << replica); }
  constexpr void assign(ReplicaIndex replica, bool is_member) {
    is_member ? insert(replica) : erase(replica);
  }

  friend constexpr ReplicaSet operator|(ReplicaSet left, ReplicaSet right) {
    return {static_cast<std::uint8_t>(left.mask | right.mask)};
  }
  friend constexpr ReplicaSet operator&(ReplicaSet left, ReplicaSet right) {
    return {static_cast<std::uint8_t>(left.mask & right.mask)};
  }
  friend constexpr ReplicaSet operator-(ReplicaSet left, ReplicaSet right) {
    return {static_cast<std::uint8_t>(left.mask & ~right.mask)};
  }
  bool operator==(const ReplicaSet&) const = default;
};

static_assert(kMaxReplicaCount == std::numeric_limits<decltype(ReplicaSet::mask)>::digits);

/// Requires indexes below kMaxReplicaCount.
template <typename Range = std::initializer_list<ReplicaIndex>>
constexpr ReplicaSet make_replica_set(const Range& replicas) {
  ReplicaSet set;
  for (const ReplicaIndex replica : replicas) {
    set.insert(replica);
  }
  return set;
}

/// The replicas from 0 to replica_count - 1.
constexpr ReplicaSet make_replica_range(std::size_t replica_count) {
  return {static_cast<std::uint8_t>((1U << replica_count) - 1)};
}

}  // namespace firmdb
