// A message-level model of the transport: sessions, retransmission and backlog. It does not model
// bandwidth, so egress priorities have no effect. A session over a link with a rate limit uses
// the real transport instead: see PacketLink.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>

#include "sim/runtime/process.h"
#include "sim/runtime/world.h"

namespace firmdb::sim {

class PacketLink;

/// The Network of one Process. The object persists across restarts.
class Endpoint final : public Network {
 public:
  /// Peers receive `identity` in on_connect().
  Endpoint(World& world, Process& process, const Host& host, std::string identity);

  /// Call when the process stops. A peer learns of it when its next message is rejected.
  void discard_sessions();
  /// Ends every session while the process keeps running, as an idle timeout would.
  void reset_sessions();

  void send_message(PeerId peer, ByteView message, const SendOptions& options) override;
  [[nodiscard]] std::optional<Duration> get_round_trip(PeerId peer) const override;
  [[nodiscard]] std::optional<SessionVersion> get_session_version(PeerId peer) const override;
  [[nodiscard]] std::size_t get_backlog_bytes(PeerId peer) const override;
  [[nodiscard]] Priority get_min_prompt_priority(PeerId peer, Duration max_delay) const override;
  [[nodiscard]] std::size_t get_spare_bytes(PeerId peer, Priority priority, Duration max_delay,
                                            std::size_t max_bytes) const override;
  [[nodiscard]] double get_cpu_shortage() const override { return cpu_shortage_; }
  void set_cpu_shortage(double shortage) { cpu_shortage_ = shortage; }
  /// For the later sessions.
  void set_max_version(ClusterVersion version) { max_version_ = version; }

  [[nodiscard]] const Host& get_host() const { return host_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }
  [[nodiscard]] std::uint64_t get_sent_message_count() const { return sent_message_count_; }

 private:
  struct Session;
  struct Message;
  using SessionPointer = std::shared_ptr<Session>;
  using MessagePointer = std::shared_ptr<Message>;

  SessionPointer add_session(PeerId peer, Endpoint& remote);
  void close_session(const SessionPointer& session);
  void schedule_handshake(const SessionPointer& session, Duration delay);
  void finish_handshake(const SessionPointer& session);
  void establish_session(const SessionPointer& session, const SessionPointer& remote_session);
  void send_established(const SessionPointer& session, const MessagePointer& message,
                        Duration departure_delay);
  void connect_packet_links(const SessionPointer& session, const SessionPointer& remote_session);
  /// Returns nullptr unless the session with `peer` has a rate limit.
  [[nodiscard]] const PacketLink* find_packet_link(PeerId peer) const;
  void transmit_message(const MessagePointer& message, Duration departure_delay);
  void schedule_retransmission(const MessagePointer& message);
  void deliver_message(const MessagePointer& message);

  World& world_;
  Process& process_;
  Host host_;
  std::string identity_;
  std::string name_;
  absl::btree_map<PeerId, SessionPointer> sessions_;
  std::uint64_t next_client_peer_ = kFirstClientPeer;
  std::uint64_t sent_message_count_ = 0;
  double cpu_shortage_ = 0;
  ClusterVersion max_version_ = kFirstClusterVersion;
};

}  // namespace firmdb::sim
