// Detects that a shard has started on empty disks in a cluster that knows its predecessor.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <firmdb/outcome.h>

#include <optional>

#include "site/messages.h"
#include "site/node_context.h"
#include "state/shard_state.h"

namespace firmdb::shard {

/// This site, and those whose messages it has accepted, which therefore know no predecessor of it.
absl::btree_set<SiteId> list_agreeing_sites(const state::ShardState& state);

class PredecessorCheck {
 public:
  /// `node` must outlive the check. `is_new_cluster` is as in ShardOptions.
  PredecessorCheck(const site::NodeContext& node, bool is_new_cluster)
      : node_(node), is_new_cluster_(is_new_cluster) {}

  /// Call it for each message from another shard, also for one that is then rejected.
  void observe_message(const state::ShardState& state, ShardId sender,
                       const site::Envelope& envelope) {
    if (state.catalog.get_version() == 0 || !named_incarnations_.empty() ||
        state.incarnations.get_incarnation(sender) == 0) [[unlikely]] {
      record_message(state, sender, envelope);
    }
  }
  /// Call it before this replica starts to serve, and in each poll.
  void update_refusal(const state::ShardState& state) {
    if (!named_incarnations_.empty() || refusal_) [[unlikely]] {
      refusal_ = find_refusal(state);
    }
  }
  /// Call it when this replica starts to serve.
  void start_timeout();

  /// The error for clients while the shard needs `firmdb site recover`. Valid only in a replica
  /// that has applied the first entry of its term.
  [[nodiscard]] const std::optional<Error>& get_refusal() const { return refusal_; }
  /// True while the shard has no definitions, and a neighbor or sibling may be about to name its
  /// predecessor. It then takes no definitions, and answers no other shard.
  [[nodiscard]] bool is_pending(const state::ShardState& state) const {
    return state.catalog.get_version() == 0 && awaits_peer(state);
  }

 private:
  void record_message(const state::ShardState& state, ShardId sender,
                      const site::Envelope& envelope);
  [[nodiscard]] std::optional<Error> find_refusal(const state::ShardState& state);
  [[nodiscard]] bool awaits_peer(const state::ShardState& state) const;

  const site::NodeContext& node_;
  bool is_new_cluster_;
  /// By sender: the other incarnation that it knows of this shard. An entry has no timeout, because
  /// a partition must not make the shard serve.
  absl::btree_map<ShardId, state::Incarnation> named_incarnations_;
  /// Those whose leader has sent a message while this shard had no definitions.
  absl::btree_set<ShardId> heard_shards_;
  /// From then on, is_pending() waits for no silent shard.
  MonotonicTime timeout_at_ = MonotonicTime::max();
  std::optional<Error> refusal_;
};

}  // namespace firmdb::shard
