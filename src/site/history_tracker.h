// Compares the sites' histories with what their peers have heard of them:
// docs/commit-protocol.md#rollback-detection.
#pragma once

#include "state/site_history.h"

namespace firmdb::site {

class HistoryTracker {
 public:
  /// Every `shard` argument must be below `site_count`.
  void add_peer(ShardId shard) { peers_.extend_to(shard); }
  void forget_peer(ShardId shard) { peers_[shard] = {}; }
  /// `history` is part of the applied state, and must stay valid until the next call.
  void set_history(const state::SiteHistory& history) { history_ = &history; }
  /// Call when this replica starts to serve as leader. Returns the points that its log lacks.
  std::vector<state::PeerPointRecord> begin_term();

  [[nodiscard]] state::HistoryPoint get_own_point() const { return history_->end; }
  /// The newest point of `shard` that this replica has heard or applied.
  [[nodiscard]] state::HistoryPoint get_peer_point(ShardId shard) const;
  [[nodiscard]] bool has_logged_point(ShardId shard) const {
    return history_->get_peer_point(shard).entry_count != 0;
  }
  /// get_peer_point(), but of a logged run, because an echo tells `shard` to omit its ancestors.
  [[nodiscard]] state::HistoryPoint make_echo(ShardId shard) const;
  /// Own points of earlier runs; none if `shard` is known to have accepted the current run.
  [[nodiscard]] state::HistoryPoints list_ancestors(ShardId shard) const;

  /// Adopts `point` from a leader of `shard`. Returns false if it is of another run than
  /// get_peer_point(), and none of `ancestors` includes that.
  bool accept_point(ShardId shard, const state::HistoryPoint& point,
                    const state::HistoryPoints& ancestors);
  /// Returns get_peer_point() if accept_point() has advanced it since the last call.
  std::optional<state::HistoryPoint> take_new_point(ShardId shard) {
    return std::exchange(peers_[shard].has_new_point, false) ? std::optional(get_peer_point(shard))
                                                             : std::nullopt;
  }
  /// `echo` is the newest point of this site that the leader of `shard` knows.
  void observe_echo(ShardId shard, const state::HistoryPoint& echo) { peers_[shard].echo = echo; }
  [[nodiscard]] bool has_echo(ShardId shard) const { return peers_[shard].echo.entry_count != 0; }
  /// True if the applied log lacks the echo of `shard`. A leader is then deposed or rolled back.
  [[nodiscard]] bool has_unknown_echo(ShardId shard) const {
    return !history_->contains(peers_[shard].echo);
  }

 private:
  struct Peer {
    state::HistoryPoint heard;
    state::HistoryPoint echo;
    bool has_new_point = false;
  };

  static constinit const state::SiteHistory kEmptyHistory;

  const state::SiteHistory* history_ = &kEmptyHistory;
  ShardVector<Peer> peers_;
};

}  // namespace firmdb::site
