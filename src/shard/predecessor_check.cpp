#include "shard/predecessor_check.h"

#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>

namespace firmdb::shard {

absl::btree_set<SiteId> list_agreeing_sites(const state::ShardState& state) {
  absl::btree_set<SiteId> sites{get_site(state.shard)};
  for (const ShardId shard : state.incarnations.by_shard.list_shards()) {
    if (state.incarnations.get_incarnation(shard) != 0) {
      sites.insert(get_site(shard));
    }
  }
  return sites;
}

std::optional<Error> PredecessorCheck::find_refusal(const state::ShardState& state,
                                                    std::size_t site_count) {
  if (named_incarnations_.empty()) [[likely]] {
    return std::nullopt;
  }
  const state::IncarnationTable& table = state.incarnations;
  const state::Incarnation own = table.get_incarnation(state.shard);
  absl::erase_if(named_incarnations_, [&](const auto& entry) {
    return entry.second == own || table.get_incarnation(entry.first) != 0;
  });
  absl::btree_set<SiteId> conflicting_sites;
  for (const auto& [sender, incarnation] : named_incarnations_) {
    conflicting_sites.insert(get_site(sender));
  }
  const absl::btree_set<SiteId> agreeing_sites = list_agreeing_sites(state);
  // The conflicting sites may instead remain from an erased cluster. They must not stop a majority
  // of the sites, nor a site with definitions that knows at least as many other sites.
  const std::size_t min_conflict_count =
      state.catalog.get_version() == 0 ? 1 : agreeing_sites.size();
  if (conflicting_sites.size() < min_conflict_count || 2 * agreeing_sites.size() > site_count) {
    return std::nullopt;
  }
  return Error{Reason::kSiteUnreachable,
               fmt::format("site {0} has started on empty disks, and site {1} knows another "
                           "incarnation of it: run `firmdb site recover` for site {0}, or, if this "
                           "is a new cluster, start site {1} on empty disks too",
                           get_site(state.shard), *conflicting_sites.begin())};
}

}  // namespace firmdb::shard
