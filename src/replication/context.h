// The state that the parts of one replica share: identity, log, time and the links to the peers.
#pragma once

#include <array>
#include <random>

#include "base/codec.h"
#include "replication/entry_log.h"
#include "replication/health_monitor.h"
#include "replication/messages.h"
#include "replication/replica_options.h"

namespace firmdb::replication {

template <typename T>
using PerReplica = std::array<T, kMaxReplicaCount>;

struct Counters {
  std::uint64_t pre_votes = 0;
  std::uint64_t elections = 0;
  std::uint64_t handovers = 0;
  std::uint64_t step_downs = 0;
  std::uint64_t rewinds = 0;
  std::uint64_t truncations = 0;
  std::uint64_t checkpoints_written = 0;
  std::uint64_t checkpoints_received = 0;
  std::uint64_t log_copies = 0;
  std::uint64_t membership_changes = 0;
  std::uint64_t proposed_bytes = 0;
  std::uint64_t sent_messages = 0;
  std::uint64_t malformed_messages = 0;
};

inline constexpr SendOptions kControlSend{.priority = kControlPriority, .is_urgent = true};

/// A restart epoch starts at a random value, and then grows slowly.
inline bool is_same_process(std::uint64_t first_epoch, std::uint64_t second_epoch) {
  constexpr std::uint64_t kMaxChangeCount = 1U << 16U;
  return std::max(first_epoch, second_epoch) - std::min(first_epoch, second_epoch) <=
         kMaxChangeCount;
}

class Context {
 public:
  Context(NodeId node, ReplicaSet listed, const ReplicaOptions& replica_options,
          std::uint64_t random_seed, Network& network, LogStore& log_store);

  template <typename Body>
  void send_message(ReplicaIndex peer, const Body& body,
                    const SendOptions& send_options = kControlSend, CopyId copy_id = kNoCopy) {
    constexpr bool kIsProbe = std::is_same_v<Body, Probe> || std::is_same_v<Body, ProbeReply>;
    if (!epoch_recipients_.contains(peer)) [[unlikely]] {
      change_restart_epoch();
    }
    buffer_.clear();
    encode_to(buffer_, MessageHeader{.term = log.get_term(),
                                     .restart_epoch = restart_epoch_,
                                     .copy_id = copy_id,
                                     .site_incarnation = log.get_site_incarnation(),
                                     .file_state = log.get_reported_file_state(kIsProbe)});
    encode_alternative<MessageBody>(buffer_, body);
    network_.send_message(to_peer_id(make_node_id(shard_, peer)), buffer_.get_view(), send_options);
    ++counters.sent_messages;
  }
  [[nodiscard]] std::size_t get_backlog_bytes(ReplicaIndex peer) const;

  [[nodiscard]] const Configuration& get_configuration() const { return log.get_configuration(); }
  /// The replicas that this one probes: the listed ones and the members.
  [[nodiscard]] ReplicaSet get_peers() const {
    return (listed_replicas | get_configuration().get_members()) - make_replica_set({self});
  }
  [[nodiscard]] ReplicaSet get_other_voters() const {
    return get_configuration().get_voters() - make_replica_set({self});
  }
  /// Continues across streams, because a replica can be removed and added in one term.
  std::uint64_t issue_append_sequence(ReplicaIndex peer) { return append_counts_[peer]++; }

  void record_round_trip(ReplicaIndex peer, Duration sample, Duration peer_max_round_trip);
  [[nodiscard]] Duration get_round_trip(ReplicaIndex peer) const;
  /// To any voter.
  [[nodiscard]] Duration get_max_round_trip() const { return max_round_trip_; }
  /// The same without the stalls and the queueing that only some probes meet.
  [[nodiscard]] Duration get_max_base_round_trip() const {
    return std::min(max_round_trip_, max_base_round_trip_);
  }
  /// The longest round trip between any two voters.
  [[nodiscard]] Duration get_shard_round_trip() const { return shard_round_trip_; }
  /// HealthMonitor::get_silence_timeout(), or more while this node waits for CPUs.
  [[nodiscard]] Duration get_silence_timeout() const;
  /// Includes the backoff.
  [[nodiscard]] Duration get_election_timeout() const;

  Token issue_token() { return ++token_; }
  [[nodiscard]] Token get_token() const { return token_; }
  /// The token that was issued at the last change of the restart epoch of `peer`. A reply of `peer`
  /// counts only in a quorum whose replies all echo this token or a later one.
  [[nodiscard]] Token get_epoch_token(ReplicaIndex peer) const { return epoch_tokens_[peer]; }
  /// The same for the last change that came from another process. It suffices in a quorum of only
  /// `peer` and this replica.
  [[nodiscard]] Token get_process_token(ReplicaIndex peer) const { return process_tokens_[peer]; }
  /// True if a reply with `token` counts in any quorum.
  [[nodiscard]] bool is_token_valid(Token token) const {
    return token >= std::ranges::max(epoch_tokens_) && token <= token_;
  }
  [[nodiscard]] std::uint64_t get_restart_epoch(ReplicaIndex peer) const {
    return peer_epochs_[peer];
  }
  [[nodiscard]] bool is_restart_epoch_current(ReplicaIndex peer, std::uint64_t epoch) const {
    return peer_epochs_[peer] == epoch;
  }
  /// True if `peer` has advanced from `epoch` to its current one without restarting.
  [[nodiscard]] bool is_restart_epoch_outdated(ReplicaIndex peer, std::uint64_t epoch) const {
    constexpr std::uint64_t kMaxChangeCount = 1024;
    return epoch < peer_epochs_[peer] && peer_epochs_[peer] - epoch <= kMaxChangeCount;
  }
  /// Returns true if the epoch changed. The caller must then discard all votes, and the
  /// acknowledgement of `peer`, because their senders may have restarted and forgotten them.
  bool observe_restart_epoch(ReplicaIndex peer, std::uint64_t epoch);
  /// If `probe` is of a new incarnation, this replica's restart epoch changes before its next
  /// message to a replica outside Probe::promised_respondents. Returns true if `peer` has restarted
  /// since an earlier call.
  bool observe_probe(ReplicaIndex peer, const Probe& probe);
  /// Makes the peers discard this replica's earlier votes and acknowledgements.
  void change_restart_epoch() {
    ++restart_epoch_;
    epoch_recipients_ = make_replica_range(kMaxReplicaCount);
  }

  /// Uniform from 0 to bound - 1.
  std::uint64_t draw_random(std::uint64_t bound) { return random_() % bound; }
  std::uint64_t draw_nonce() { return 1 + draw_random(std::uint64_t{1} << 55U); }

  [[nodiscard]] RunningTime get_time() const { return health.get_running_time(); }
  void request_poll_at(RunningTime time) { next_poll = std::min(next_poll, time); }
  void request_poll() { next_poll = get_time(); }
  /// Returns true if `deadline` has passed, and otherwise requests a poll at it.
  bool check_deadline(RunningTime deadline);

  const ReplicaIndex self;
  /// Those in the cluster file, whether or not they are members.
  ReplicaSet listed_replicas;
  const ReplicaOptions options;
  LogStore& store;
  EntryLog log;
  HealthMonitor health;
  Counters counters;
  RunningTime next_poll;

 private:
  ShardId shard_;
  Network& network_;
  std::mt19937_64 random_;
  ByteWriter buffer_;
  Token token_;
  PerReplica<Token> epoch_tokens_{};
  PerReplica<Token> process_tokens_{};
  std::uint64_t restart_epoch_;
  /// The replicas that may still be sent `restart_epoch_`.
  ReplicaSet epoch_recipients_ = make_replica_range(kMaxReplicaCount);
  PerReplica<ReplicaSet> peer_promises_{};
  PerReplica<std::uint64_t> peer_epochs_{};
  PerReplica<std::uint64_t> peer_incarnations_{};
  PerReplica<std::optional<Duration>> round_trips_{};
  PerReplica<std::optional<Duration>> base_round_trips_{};
  PerReplica<std::uint64_t> append_counts_{};
  Duration max_round_trip_{};
  Duration max_base_round_trip_{};
  PerReplica<Duration> peer_max_round_trips_{};
  Duration shard_round_trip_{};
};

}  // namespace firmdb::replication
