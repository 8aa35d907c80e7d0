// Tells site 0 of a new cluster from one that has lost its disks. Until the first definitions,
// heartbeats spread the sites that have adopted its incarnation, which no survivor of an earlier
// one does.
#pragma once

#include <absl/container/btree_set.h>

#include "site/leader_context.h"

namespace firmdb::shard {

class NewClusterQuorum {
 public:
  explicit NewClusterQuorum(const site::LeaderContext& context) : context_(context) {}

  /// For site::Heartbeat::joined_sites. It has at most half of the sites, rounded up.
  [[nodiscard]] std::vector<SiteId> list_joined_sites() const;
  /// `sites` are from an accepted heartbeat.
  void add_joined_sites(std::span<const SiteId> sites);
  /// Returns the error for the first definitions while a sibling has not joined, or fewer than
  /// half of the sites have.
  [[nodiscard]] std::optional<Error> find_refusal() const;
  /// The version for the first definitions: the build's latest, unless a connected node lacks it.
  [[nodiscard]] ClusterVersion select_version() const;

 private:
  [[nodiscard]] bool is_collecting() const;
  [[nodiscard]] std::size_t get_quorum_size() const {
    return (context_.node.get_site_count() + 1U) / 2;
  }

  const site::LeaderContext& context_;
  absl::btree_set<SiteId> reported_sites_;
};

}  // namespace firmdb::shard
