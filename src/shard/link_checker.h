// Finds a follower whose links to the neighboring sites work while the leader's do not. Only a
// follower at the leader's location counts: a relay bridges a cut between two locations. The same
// channel tells the replicas each other's monotonic clocks.
#pragma once

#include "site/site_router.h"

namespace firmdb::shard {

/// How long a replica has not heard the leader of a neighbor.
struct NeighborSilence {
  ShardId shard{};
  Duration silence{};
};

struct ClockReport {
  std::string boot_id;
  /// The sender's monotonic clock.
  Duration uptime{};
};

struct LinkCheck {
  Channel channel = Channel::kLinkCheck;
  /// nullopt in the leader's request.
  std::optional<std::vector<NeighborSilence>> silences;
  /// If set, the message is neither a request nor a reply.
  std::optional<ClockReport> clock;
};

class LinkChecker {
 public:
  /// Both must outlive the checker.
  LinkChecker(site::NodeContext& node, const site::SiteRouter& router)
      : node_(node), router_(router) {}

  /// Call it in each poll.
  void record_poll() {
    started_at_ = started_at_.value_or(node_.now.monotonic);
    if (node_.now.monotonic >= next_report_at_) [[unlikely]] {
      send_clock_reports();
    }
  }
  /// Call it for each new session with, and each message from, a replica of `shard`.
  void record_contact(ShardId shard, MonotonicTime now);
  /// Call it after record_contact() for an envelope that the router has accepted.
  void record_envelope(ShardId shard, const site::Envelope& envelope);
  /// Handles a message of Channel::kLinkCheck. Returns false if it is malformed.
  bool handle_message(NodeId sender, ByteView message, bool is_leading);
  /// For a leader. Returns the follower to hand over to, if there is one.
  std::optional<ReplicaIndex> find_successor();
  /// For a follower: the neighbors that it has not heard for several of their probe intervals.
  [[nodiscard]] std::vector<ShardId> list_silent_neighbors() const;

 private:
  struct Contact {
    MonotonicTime heard_at = MonotonicTime::min();
    MonotonicTime leader_heard_at = MonotonicTime::min();
    /// When its leader last heard each replica of this site, as it reported at `reported_at`.
    absl::InlinedVector<MonotonicTime, kMaxReplicaCount> reached_at;
    MonotonicTime reported_at = MonotonicTime::min();
  };

  /// Consecutive replies of a follower that show better links than this replica's.
  struct Evidence {
    MonotonicTime first_at;
    MonotonicTime last_at;
  };

  [[nodiscard]] const std::vector<ShardId>& get_neighbors() const {
    return node_.get_own_topology().neighbors;
  }
  [[nodiscard]] Contact get_contact(ShardId shard) const {
    return contacts_.contains(shard) ? contacts_[shard] : Contact();
  }
  [[nodiscard]] Duration get_leader_silence(ShardId shard) const;
  /// How long the leader of `shard` has not heard `replica`; 0 without a recent report.
  [[nodiscard]] Duration get_reported_silence(ShardId shard, ReplicaIndex replica) const;
  [[nodiscard]] bool has_better_links(ReplicaIndex follower,
                                      const std::vector<NeighborSilence>& silences) const;
  void send_message(ReplicaIndex replica, const LinkCheck& message) const;
  /// Lets the other replicas fill NodeContext::monotonic_lags.
  void send_clock_reports();

  site::NodeContext& node_;
  const site::SiteRouter& router_;
  /// Indexed by site.
  ShardVector<Contact> contacts_;
  std::optional<MonotonicTime> started_at_;
  std::array<std::optional<Evidence>, kMaxReplicaCount> evidence_;
  MonotonicTime next_check_at_;
  MonotonicTime next_report_at_;
};

}  // namespace firmdb::shard
