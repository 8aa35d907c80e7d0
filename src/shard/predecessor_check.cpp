#include "shard/predecessor_check.h"

#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>

namespace firmdb::shard {
namespace {

/// A running neighbor probes every replica once a second, and may need a handshake first.
constexpr Duration kPeerTimeout = std::chrono::milliseconds(1500);

}  // namespace

absl::btree_set<SiteId> list_agreeing_sites(const state::ShardState& state) {
  absl::btree_set<SiteId> sites{get_site(state.shard)};
  for (const ShardId shard : state.incarnations.by_shard.list_shards()) {
    if (state.incarnations.get_incarnation(shard) != 0) {
      sites.insert(get_site(shard));
    }
  }
  return sites;
}

void PredecessorCheck::record_message(const state::ShardState& state, ShardId sender,
                                      const site::Envelope& envelope) {
  const bool is_from_leader = envelope.term != state::Term{};
  if (is_from_leader && state.catalog.get_version() == 0) {
    heard_shards_.insert(sender);
  }
  const state::Incarnation named = state::to_incarnation(envelope.receiver_incarnation);
  if (named != 0 && named != state.incarnations.get_incarnation(state.shard)) {
    if (std::exchange(named_incarnations_[sender], named) != named) {
      update_refusal(state);
    }
  } else if (is_from_leader) {
    // The sender has been erased too. A follower may only lack its leader's records.
    named_incarnations_.erase(sender);
  }
}

void PredecessorCheck::start_timeout() {
  timeout_at_ = std::min(timeout_at_, node_.now.monotonic + kPeerTimeout);
}

bool PredecessorCheck::awaits_peer(const state::ShardState& state) const {
  const auto is_silent = [&](ShardId shard) {
    return shard != state.shard && !heard_shards_.contains(shard);
  };
  return node_.now.monotonic < timeout_at_ && state.recovery.disk_incarnation == 0 &&
         (std::ranges::any_of(node_.get_own_topology().neighbors, is_silent) ||
          std::ranges::any_of(node_.topology.list_site_shards(node_.id.site), is_silent));
}

std::optional<Error> PredecessorCheck::find_refusal(const state::ShardState& state) {
  const state::IncarnationTable& table = state.incarnations;
  const bool has_definitions = state.catalog.get_version() != 0;
  absl::erase_if(named_incarnations_, [&](const auto& entry) {
    return entry.second == table.get_incarnation(state.shard) ||
           state.recovery.disk_incarnation != 0 ||
           (has_definitions && table.get_incarnation(entry.first) != 0);
  });
  if (named_incarnations_.empty()) {
    return std::nullopt;
  }
  absl::btree_set<SiteId> conflicting_sites;
  for (const auto& [sender, incarnation] : named_incarnations_) {
    conflicting_sites.insert(get_site(sender));
  }
  // Invariant: a shard without definitions overrules nobody, unless the operator has asked for a
  // new cluster. Otherwise the conflicting sites may remain from an erased cluster, and must stop
  // neither a majority of the sites, nor a site that knows more of them.
  if ((has_definitions || is_new_cluster_) && !conflicting_sites.contains(node_.id.site)) {
    const std::size_t agreeing_count = list_agreeing_sites(state).size();
    if (2 * agreeing_count > node_.get_site_count() ||
        (has_definitions && conflicting_sites.size() < agreeing_count)) {
      return std::nullopt;
    }
  }
  return Error{Reason::kSiteUnreachable,
               fmt::format("site {0} has started on empty disks, and site {1} knows another "
                           "incarnation of it: run `firmdb site recover` for site {2}, or, if this "
                           "is a new cluster, start site {1} on empty disks too",
                           state.shard, named_incarnations_.begin()->first, node_.id.site)};
}

}  // namespace firmdb::shard
