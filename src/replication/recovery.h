// Decides when a restarted replica, whose disk may be old or empty, can take part again.
//
// The replica collects its peers' log positions. Once the respondents must include an intact member
// of every earlier quorum, the greatest position is a floor: any log that reaches it has all
// entries committed with the help of this replica's earlier incarnations. The quorums are those of
// the configuration of the greatest log, because an old disk also has an old configuration.
#pragma once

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
  /// True if all reported logs are empty, and their first voters differ.
  [[nodiscard]] bool has_conflicting_first_voters() const;
  /// The voters and the listed replicas that have not answered a probe.
  [[nodiscard]] ReplicaSet list_silent_replicas() const;
  /// For Probe::promised_respondents. It no longer changes once the replica has a floor.
  [[nodiscard]] ReplicaSet get_promised_respondents() const { return promised_respondents_; }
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
  struct LogEnd {
    LogPosition position;
    Configuration configuration;
  };
  struct PeerState {
    MonotonicTime probed_at;
    LogEnd log;
    bool is_caught_up = false;
    bool has_discarded_data = false;
    ReplicaSet promised_respondents;
  };

  void update_promise();
  /// Derives a floor from the replies of `peers`, if there are enough of them.
  void lower_floor(ReplicaSet peers);
  /// The peers whose PeerState satisfies `is_selected`.
  template <typename Predicate>
  [[nodiscard]] ReplicaSet select_peers(Predicate is_selected) const;
  [[nodiscard]] ReplicaSet list_respondents() const;
  /// The respondents with the configuration of `initial_log_`.
  [[nodiscard]] ReplicaSet list_agreeing_peers() const;
  /// Among the replies of `peers` and `initial_log_`.
  [[nodiscard]] LogEnd find_greatest_log(ReplicaSet peers) const;

  const Context& context_;
  const LogEnd initial_log_;
  PerReplica<std::optional<PeerState>> peer_states_{};
  MonotonicTime last_epoch_change_ = MonotonicTime::min();
  std::optional<LogPosition> floor_;
  ReplicaSet promised_respondents_;
  bool is_caught_up_ = false;
  /// The peers that have restarted and not yet reported that they are caught up.
  ReplicaSet recovering_peers_;
  bool has_majority_restarted_ = false;
};

}  // namespace firmdb::replication
