// Detects that a shard has started on empty disks in a cluster that knows its predecessor.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <firmdb/outcome.h>

#include <optional>

#include "state/shard_state.h"

namespace firmdb::shard {

/// This site, and those whose messages it has accepted, which therefore know no predecessor of it.
absl::btree_set<SiteId> list_agreeing_sites(const state::ShardState& state);

class PredecessorCheck {
 public:
  /// `receiver` is the identity of this shard in a message from `sender`.
  void observe_message(const state::ShardState& state, ShardId sender,
                       state::PeerIdentity receiver) {
    if (receiver != 0 && state.incarnations.get_incarnation(sender) == 0) [[unlikely]] {
      named_incarnations_[sender] = state::to_incarnation(receiver);
    }
  }
  /// Returns the error for clients while the shard needs `firmdb site recover`.
  [[nodiscard]] std::optional<Error> find_refusal(const state::ShardState& state,
                                                  std::size_t site_count);

 private:
  /// By sender: the incarnation that it knows of this shard. An entry has no timeout, because a
  /// partition must not make the shard serve. It ends when the log has the sender's incarnation.
  absl::btree_map<ShardId, state::Incarnation> named_incarnations_;
};

}  // namespace firmdb::shard
