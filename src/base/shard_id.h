// The identity of a replication group. Users and programs name sites; the protocols between
// leaders name shards. journal/shard-id.md has the numbering.
#pragma once

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "firmdb/types.h"

namespace firmdb {

/// The low kSiteBits are the site, and the others the shard's index within it.
enum class ShardId : std::uint16_t {};

/// The value in identifiers, hashes and messages.
constexpr unsigned to_number(ShardId shard) { return static_cast<unsigned>(shard); }

constexpr ShardId make_shard_id(SiteId site, ShardIndex index) {
  return static_cast<ShardId>((unsigned{index} << kSiteBits) | site);
}
constexpr SiteId get_site(ShardId shard) {
  return static_cast<SiteId>(to_number(shard) % kMaxSiteCount);
}
constexpr ShardIndex get_shard_index(ShardId shard) {
  return static_cast<ShardIndex>(to_number(shard) >> kSiteBits);
}
/// The shard that every site has.
constexpr ShardId get_first_shard(SiteId site) { return ShardId{site}; }
/// Also true for equal shards.
constexpr bool is_same_site(ShardId first, ShardId second) {
  return get_site(first) == get_site(second);
}

inline ShardId get_home_shard(const TransactionId& id) {
  return make_shard_id(id.get_home(), id.get_home_shard_index());
}

/// "3" for the first shard of site 3, and "3-2" for its shard with the index 2.
std::string format_shard(ShardId shard);
std::optional<ShardId> parse_shard(std::string_view text);

/// An element for each shard. The base class has one list for each site, so size() counts sites.
template <typename T>
class ShardVector : public std::vector<absl::InlinedVector<T, 1>> {
 public:
  ShardVector() = default;
  /// Each site has one shard.
  ShardVector(std::size_t site_count, const T& value) { this->assign(site_count, {value}); }

  [[nodiscard]] SiteId get_site_count() const { return static_cast<SiteId>(this->size()); }
  /// 0 for an unknown site.
  [[nodiscard]] ShardIndex get_shard_count(SiteId site) const {
    return site < this->size() ? static_cast<ShardIndex>(this->data()[site].size()) : 0;
  }
  [[nodiscard]] bool contains(ShardId shard) const {
    return get_shard_index(shard) < get_shard_count(get_site(shard));
  }
  /// Adds `shard` and the earlier shards of its site, unless they exist.
  void extend_to(ShardId shard, const T& value = T()) {
    if (!contains(shard)) {
      this->resize(std::max<std::size_t>(this->size(), get_site(shard) + 1U));
      this->data()[get_site(shard)].resize(get_shard_index(shard) + 1U, value);
    }
  }
  /// Ordered by site, then index.
  [[nodiscard]] std::vector<ShardId> list_shards() const {
    std::vector<ShardId> shards;
    shards.reserve(this->size());
    for (SiteId site = 0; site < get_site_count(); ++site) {
      std::ranges::copy(list_site_shards(site), std::back_inserter(shards));
    }
    return shards;
  }
  [[nodiscard]] absl::InlinedVector<ShardId, kMaxShardCount> list_site_shards(SiteId site) const {
    absl::InlinedVector<ShardId, kMaxShardCount> shards;
    for (ShardIndex index = 0; index < get_shard_count(site); ++index) {
      shards.push_back(make_shard_id(site, index));
    }
    return shards;
  }
  T& operator[](ShardId shard) { return this->data()[get_site(shard)][get_shard_index(shard)]; }
  const T& operator[](ShardId shard) const {
    return this->data()[get_site(shard)][get_shard_index(shard)];
  }
};

}  // namespace firmdb

template <>
struct fmt::formatter<firmdb::ShardId> : fmt::formatter<std::string_view> {
  auto format(firmdb::ShardId shard, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(firmdb::format_shard(shard), context);
  }
};
