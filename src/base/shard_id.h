// The identity of a replication group. Users and programs name sites; the protocols between
// leaders name shards. journal/shard-id.md has the numbering.
#pragma once

#include <algorithm>
#include <vector>

#include "firmdb/types.h"

namespace firmdb {

/// The low kSiteBits are the site, and the others the shard's index within it. Every site has one
/// shard, whose index is 0.
enum class ShardId : std::uint16_t {};

constexpr SiteId get_site(ShardId shard) {
  return static_cast<SiteId>(static_cast<unsigned>(shard) % kMaxSiteCount);
}

/// Every step from a site to a protocol peer passes through this function.
constexpr ShardId get_first_shard(SiteId site) { return ShardId{site}; }

inline ShardId get_home_shard(const TransactionId& id) { return get_first_shard(id.get_home()); }

/// The value in identifiers, hashes and messages.
constexpr unsigned to_number(ShardId shard) { return static_cast<unsigned>(shard); }

/// For fmt.
constexpr unsigned format_as(ShardId shard) { return to_number(shard); }

/// An element for each shard.
template <typename T>
class ShardVector : public std::vector<T> {
 public:
  using std::vector<T>::vector;

  [[nodiscard]] bool contains(ShardId shard) const { return to_number(shard) < this->size(); }
  /// Appends default elements until contains(shard).
  void extend_to(ShardId shard) {
    this->resize(std::max<std::size_t>(this->size(), to_number(shard) + 1));
  }
  /// In ascending order.
  [[nodiscard]] std::vector<ShardId> list_shards() const {
    std::vector<ShardId> shards;
    shards.reserve(this->size());
    for (std::size_t index = 0; index < this->size(); ++index) {
      shards.push_back(static_cast<ShardId>(index));
    }
    return shards;
  }
  T& operator[](ShardId shard) { return std::vector<T>::operator[](to_number(shard)); }
  const T& operator[](ShardId shard) const { return std::vector<T>::operator[](to_number(shard)); }
};

}  // namespace firmdb
