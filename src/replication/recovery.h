// Decides when a restarted replica, whose disk may be old or empty, can take part again.
//
// The replica collects its peers' log positions. Once the respondents must include an intact member
// of every earlier quorum, the greatest position is a floor: any log that reaches it has all
// entries committed with the help of this replica's earlier incarnations.
#pragma once

#include <bitset>

#include "replication/context.h"

namespace firmdb::replication {

class Recovery {
 public:
  explicit Recovery(const Context& context);

  /// `reply` must answer a probe of this incarnation.
  void on_probe_reply(ReplicaIndex peer, const ProbeReply& reply);
  void forget_reply(ReplicaIndex peer) { peer_states_[peer].reset(); }
  void on_peer_restarted(ReplicaIndex peer);
  /// See Replica::take_majority_restart().
  bool take_majority_restart() { return std::exchange(has_majority_restarted_, false); }
  /// A peer's restart epoch changed at `now`.
  void on_epoch_changed(MonotonicTime now) { last_epoch_change_ = now; }
  /// Compares the durable term and log with what the peers reported.
  void check_progress();

  /// No floor is valid then, because the respondents may all lack a committed entry.
  [[nodiscard]] bool has_damaged_majority() const;
  /// Until then the replica only exchanges probes.
  [[nodiscard]] bool has_floor() const { return floor_.has_value(); }
  /// Until then the replica does not vote or campaign, and counts toward no majority.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  [[nodiscard]] bool reaches_floor(LogPosition position) const {
    return floor_ && position >= *floor_;
  }
  /// The log is below the floor, even with the entries that are not yet durable.
  [[nodiscard]] bool needs_entries() const {
    return !is_caught_up_ && !reaches_floor(context_.log.get_last_position());
  }

 private:
  struct PeerState {
    MonotonicTime probed_at;
    LogPosition last_position;
    bool is_caught_up = false;
    bool has_discarded_data = false;
  };

  /// Derives a floor from the replies that satisfy `is_counted`, if there are enough of them.
  template <typename Predicate>
  void lower_floor(Predicate is_counted);

  const Context& context_;
  PerReplica<std::optional<PeerState>> peer_states_{};
  MonotonicTime last_epoch_change_ = MonotonicTime::min();
  std::optional<LogPosition> floor_;
  bool is_caught_up_ = false;
  /// The peers that have restarted and not yet reported that they are caught up.
  std::bitset<kMaxReplicaCount> recovering_peers_;
  bool has_majority_restarted_ = false;
};

}  // namespace firmdb::replication
