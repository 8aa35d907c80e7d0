// Connects a client that is cut from the leader through a follower. The follower vouches for the
// client's login, and the leader sees one more connection, whose replies take the same way back.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/forwarding.h"
#include "shard/login.h"

namespace firmdb::shard {

/// A follower numbers its connections again after a restart.
struct ClientAddress {
  std::uint64_t process_id = 0;
  PeerId peer{};

  auto operator<=>(const ClientAddress&) const = default;
};

/// The bytes of stream batches that the link from a follower to its client has room for.
struct StreamCredit {
  std::uint64_t live_bytes = 0;
  std::uint64_t catch_up_bytes = 0;

  [[nodiscard]] std::uint64_t get_bytes(Priority priority) const {
    return priority == kCompletionPriority ? live_bytes : catch_up_bytes;
  }
  void spend_bytes(Priority priority, std::uint64_t byte_count) {
    std::uint64_t& bytes = priority == kCompletionPriority ? live_bytes : catch_up_bytes;
    bytes -= std::min(bytes, byte_count);
  }
};

/// The shard's Network. It passes everything on to `network`, except what concerns a forwarded
/// connection.
class ClientForwarder final : public Network {
 public:
  /// A request that has arrived through a follower.
  struct Request {
    PeerId peer{};
    Login login;
    bool is_lookup = false;
    ByteView envelope;
  };

  /// `process_id` must differ between starts of the same node.
  ClientForwarder(Network& network, std::uint64_t process_id)
      : network_(network), process_id_(process_id) {}

  /// Whether `peer` is a connection through a follower, which the client has beside its direct one.
  static bool is_forwarded(PeerId peer) { return peer >= PeerId{kFirstForwardedPeer}; }

  /// Passes a protocol::ForwardedRequest of `client` to `leader`. Returns false if it is malformed.
  bool forward_request(PeerId client, const Login& login, ByteView message,
                       std::optional<NodeId> leader);
  /// Handles a message of Channel::kForwarded from another replica. It passes a reply on to its
  /// client, and sets `request` to a request. Returns false if the message is malformed.
  bool handle_message(NodeId sender, ByteView message, MonotonicTime now,
                      std::optional<Request>& request);
  /// Ends and returns the forwarded connections that have had no request for some time.
  std::vector<PeerId> remove_idle_connections(MonotonicTime now);

  void send_message(PeerId peer, ByteView message, const SendOptions& options) override;
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId peer) const override {
    return network_.get_round_trip(get_next_hop(peer));
  }
  [[nodiscard]] std::optional<SessionVersion> get_session_version(PeerId peer) const override {
    return is_forwarded(peer) ? std::nullopt : network_.get_session_version(peer);
  }
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId peer) const override {
    return network_.get_backlog_bytes(get_next_hop(peer));
  }
  [[nodiscard]] Priority get_min_prompt_priority(PeerId peer, Duration max_delay) const override {
    return network_.get_min_prompt_priority(get_next_hop(peer), max_delay);
  }
  [[nodiscard]] std::size_t get_spare_bytes(PeerId peer, Priority priority, Duration max_delay,
                                            std::size_t max_bytes) const override;
  [[nodiscard]] double get_cpu_shortage() const override { return network_.get_cpu_shortage(); }
  [[nodiscard]] Duration get_receive_delay() const override { return network_.get_receive_delay(); }

 private:
  struct Connection {
    NodeId follower;
    ClientAddress client;
    MonotonicTime last_request_at;
    /// That of the last request, less what has been sent since.
    StreamCredit credit;
  };

  /// Above the numbers that a runtime assigns.
  static constexpr std::uint64_t kFirstForwardedPeer = std::uint64_t{1} << 63U;

  [[nodiscard]] PeerId get_next_hop(PeerId peer) const;
  /// Drops a message that its wrapping has made too large.
  template <typename Body>
  void send_wrapped(PeerId peer, const Body& body, const SendOptions& options);

  Network& network_;
  std::uint64_t process_id_;
  absl::btree_map<PeerId, Connection> connections_;
  absl::btree_map<std::pair<NodeId, ClientAddress>, PeerId> peers_by_address_;
  std::uint64_t next_peer_ = kFirstForwardedPeer;
  MonotonicTime next_removal_at_;
  ByteWriter writer_;
};

}  // namespace firmdb::shard
