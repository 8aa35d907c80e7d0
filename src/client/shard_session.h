// Tracks the leader of one shard by its announcements, and by exchanging Hello and LeaderInfo with
// all of its replicas. While the leader does not answer directly, a follower forwards the messages.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/replica_set.h"
#include "client/hello_schedule.h"

namespace firmdb::client {

/// Changes whenever requests that were sent earlier may have been lost with a leader or a
/// connection. 0 is never current.
using Epoch = std::uint32_t;

/// The replica that a message is exchanged with.
struct Route {
  ReplicaIndex replica = 0;
  /// The other end is that replica's leader.
  bool is_forwarded = false;

  bool operator==(const Route&) const = default;
};

class ShardSession {
 public:
  ShardSession(ShardId shard, ReplicaSet replicas, std::string acting_role,
               std::uint32_t acting_role_id, std::uint64_t client_id, Network& network);

  void set_replicas(ReplicaSet replicas);
  /// Records any reply. Call it before handle_leader_info().
  void record_reply(Route route, protocol::Term term, MonotonicTime now);
  /// Call it before handle_leader_info(). Returns true, once, if the site has lost a part of its
  /// log that this client has seen. The session then starts again without a term.
  bool detect_history_loss(protocol::Term term, const protocol::LeaderInfo& info,
                           MonotonicTime now);
  /// Call it before handle_leader_info(). Moves the report of an outage out of `info`. Returns true
  /// if an outage has ended, so that the requests must be sent again.
  bool update_outage(protocol::Term term, protocol::LeaderInfo& info);
  /// Returns true if requests that could not be sent, or must be sent again, can be sent now.
  bool handle_leader_info(Route route, protocol::Term term, const protocol::LeaderInfo& info);
  void handle_disconnect(ReplicaIndex replica);
  void send_hello(Route route, MonotonicTime now, bool is_best_effort = false);
  /// Call it before a transaction starts, and before each poll() while one is open or a stream is
  /// followed. If the leader has not been heard recently, requests then wait for its reply.
  void watch_leader(protocol::ClientRank rank, MonotonicTime now);
  void raise_rank(protocol::ClientRank rank);
  /// Call it whenever a request cannot be sent, or is due to be sent again.
  void record_waiting_request(MonotonicTime now);
  /// Asks for the leader's time within `max_delay`, if no Hello is due soon anyway.
  void request_clock_sample(MonotonicTime now, Duration max_delay) {
    schedule_.request_passive_round(now, max_delay);
  }
  /// Sends the Hellos that are due and returns the time of the next ones.
  MonotonicTime poll(MonotonicTime now);

  /// Sends an encoded protocol::Request to `replica`, or else to the leader. Returns false if that
  /// node is unknown or has not accepted a Hello.
  bool send_request(ByteView request, const SendOptions& options,
                    std::optional<ReplicaIndex> replica = std::nullopt);
  /// If the leader has just been silent, also asks it through a follower for the answer to an
  /// encoded protocol::Execute. A deadline can pass before a cut is detected.
  void send_lookup(ByteView request, const SendOptions& options, MonotonicTime now);

  /// The transport is still retransmitting to a silent leader, so that the copies of many clients'
  /// requests would only prolong its stall.
  [[nodiscard]] bool should_withhold_copies(MonotonicTime now) const;
  /// Whether the next Hello is at most protocol::kMinHelloInterval away.
  [[nodiscard]] bool is_active() const { return schedule_.is_active(); }
  [[nodiscard]] bool has_leader() const { return leader_ && !outage_; }
  /// Set while the shard awaits its recovery. It then counts as unreachable and without a leader,
  /// but still receives requests, which it refuses or which are steps of that recovery.
  [[nodiscard]] const std::optional<Error>& get_outage() const { return outage_; }
  /// False if the latest known leader is known to lack `version`.
  [[nodiscard]] bool may_support_version(ClusterVersion version) const {
    const auto session =
        network_.get_session_version(to_peer_id(make_node_id(shard_, last_route_.replica)));
    return !session || session->peer_max_version >= version;
  }
  /// The term of the latest known leader.
  [[nodiscard]] protocol::Term get_leader_term() const { return leader_term_; }
  [[nodiscard]] protocol::Term get_replica_term(ReplicaIndex replica) const {
    return replicas_[replica].term;
  }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] bool has_replica(ReplicaIndex replica) const {
    return listed_replicas_.contains(replica);
  }
  /// To the latest known leader; 0 if unknown.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  /// Without another reply, every replica has left a Hello unanswered by this time.
  [[nodiscard]] MonotonicTime get_silence_deadline() const;
  /// The site has been silent or without a leader for longer than a failover takes.
  [[nodiscard]] bool is_unreachable() const;
  /// Call it when Hellos resume after an idle period, in which the site may have changed.
  void reset_reachability();
  /// LeaderInfo::min_timeout of the latest known leader.
  [[nodiscard]] Duration get_min_timeout() const { return min_timeout_; }
  /// LeaderInfo::step_offset of the latest known leader.
  [[nodiscard]] std::optional<Duration> get_step_offset() const { return step_offset_; }
  /// Set while the leader or a majority of the replicas rejects this client's Hello.
  [[nodiscard]] const std::optional<Error>& get_rejection() const { return rejection_; }
  /// The error for a request that could not be sent.
  [[nodiscard]] Error make_unreachable_error() const;

 private:
  struct Replica {
    protocol::Term term{};
    MonotonicTime replied_at;
    bool has_accepted_hello = false;
    bool has_rejected_hello = false;
    /// Its latest LeaderInfo::hello_interval for `rank_`, or 0.
    Duration hello_interval{};
  };

  [[nodiscard]] Duration get_hello_timeout() const;
  void send_round(MonotonicTime now, bool is_probe);
  void keep_forwarded_connection(MonotonicTime now);
  [[nodiscard]] bool can_forward(const Replica& replica, MonotonicTime now) const;
  void encode_request(ByteView request);
  /// Sends the envelope in `writer_`.
  void send_envelope(Route route, SendOptions options, bool is_lookup = false);
  /// Returns true if the replica had not accepted the previous Hello.
  bool record_hello_result(ReplicaIndex replica, const protocol::LeaderInfo& info);
  /// Forgets a leader that has not answered in time.
  void check_leader(MonotonicTime now);
  void forget_leader();
  void restart_search();
  void update_rejection(const protocol::LeaderInfo& info);

  ShardId shard_;
  std::string acting_role_;
  std::uint32_t acting_role_id_;
  std::uint64_t client_id_;
  Network& network_;
  ByteWriter writer_;
  ReplicaSet listed_replicas_;
  std::array<Replica, kMaxReplicaCount> replicas_;
  std::optional<Route> leader_;
  /// The latest value of `leader_`.
  Route last_route_;
  protocol::Term leader_term_{};
  protocol::Term highest_term_{};
  Epoch epoch_ = 1;
  /// See protocol::Hello::history.
  std::optional<protocol::HistoryMark> history_;
  /// The replies to earlier Hellos are about the lost history.
  MonotonicTime history_lost_at_ = MonotonicTime::min();
  /// When the oldest Hello after the leader's last reply was sent.
  std::optional<MonotonicTime> unanswered_since_;
  /// The same for the replies to Hellos, which show that the leader hears this client too.
  std::optional<MonotonicTime> hello_unanswered_since_;
  /// While there is no leader: since when it has been missing or silent.
  std::optional<MonotonicTime> search_started_at_;
  MonotonicTime last_reply_time_;
  MonotonicTime leader_replied_at_;
  /// When all replicas were last sent a Hello.
  MonotonicTime direct_round_at_;
  HelloSchedule schedule_;
  protocol::ClientRank rank_ = 0;
  /// Sums of Hello intervals, so that a pause of this process does not count against the site.
  /// `silent_time_` is nullopt until the first reply, which may need a handshake.
  std::optional<Duration> silent_time_;
  Duration leaderless_time_{};
  Duration round_trip_{};
  Duration min_timeout_{};
  std::optional<Duration> step_offset_;
  std::optional<Error> rejection_;
  std::optional<Error> outage_;
};

}  // namespace firmdb::client
