// Decides when a restarted replica, whose disk may be old or empty, can take part again.
//
// The replica collects its peers' log positions. Once the respondents must include an intact member
// of every earlier quorum, the greatest position is a floor: any log that reaches it has all
// entries committed with the help of this replica's earlier incarnations.
#pragma once

#include "replication/context.h"

namespace firmdb::replication {

class Recovery {
 public:
  explicit Recovery(const Context& context);

  /// `reply` must answer a probe of this incarnation.
  void on_probe_reply(ReplicaIndex peer, const ProbeReply& reply);
  /// Compares the durable log with the floor.
  void check_progress();

  /// Until then the replica only exchanges probes.
  [[nodiscard]] bool has_floor() const { return floor_.has_value(); }
  /// Until then the replica is not a candidate.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  /// The least log position that this replica may vote for. Requires has_floor().
  [[nodiscard]] LogPosition get_vote_threshold() const;

 private:
  struct PeerState {
    MonotonicTime probed_at;
    LogPosition last_position;
    bool is_caught_up = false;
  };

  const Context& context_;
  PerReplica<std::optional<PeerState>> peer_states_{};
  std::optional<LogPosition> floor_;
  bool is_caught_up_ = false;
};

}  // namespace firmdb::replication
