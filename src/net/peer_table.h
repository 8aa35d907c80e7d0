// The peers of an Endpoint, and the opening, authorization, replacement and expiry of their
// sessions. Loop thread only. A method that closes a client's session destroys its Peer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/flush_schedule.h"
#include "net/handshaker.h"
#include "net/node_directory.h"

namespace firmdb::net {

class PeerTable {
 public:
  using RecordHandler = std::function<void(Peer&, const EarlyRecord&)>;

  PeerTable(LoopContext& context, FlushSchedule& schedule, RecordHandler on_early_record);
  /// Sends a close alert on each session.
  ~PeerTable();

  [[nodiscard]] Peer* find_peer(PeerId id) const {
    const auto found = peers_.find(id);
    return found == peers_.end() ? nullptr : found->second.get();
  }
  /// Returns the peer that has a session or a pending handshake with this id, or nullptr.
  [[nodiscard]] Peer* find_peer(SessionId id) const {
    const auto found = peers_by_session_.find(id);
    return found == peers_by_session_.end() ? nullptr : found->second;
  }
  /// Returns nullptr unless `id` is another node in the directory.
  Peer* add_node_peer(PeerId id);

  /// Does nothing for a client, during a handshake or shortly after a failed one. An existing
  /// session stays open until the handshake succeeds.
  void start_handshake(Peer& peer, MonotonicTime now);
  void cancel_handshake(Peer& peer);
  void receive_handshake(const SocketAddress& source, const Envelope& envelope, ByteView body);
  void close_session(Peer& peer);

  void set_directory(const Directory& directory);
  /// Closes idle sessions, sends keepalives and frees unused peers. Visits every peer.
  void maintain_peers(MonotonicTime now);

 private:
  Peer& add_peer(PeerId id);
  void remove_peer(Peer& peer);
  void handle_result(HandshakeResult& result);
  /// Returns why the authenticated peer may not have a session, or an empty string.
  std::string find_refusal(const HandshakeResult& result);
  void open_session(Peer& peer, HandshakeResult& result);
  void send_final_flight(const Session& session) const;

  LoopContext& context_;
  FlushSchedule& schedule_;
  const RecordHandler on_early_record_;
  absl::flat_hash_map<PeerId, std::unique_ptr<Peer>> peers_;
  absl::flat_hash_map<SessionId, Peer*> peers_by_session_;
  std::uint64_t next_client_number_ = kFirstClientPeer;
  NodeDirectory directory_;
  Handshaker handshaker_;
};

}  // namespace firmdb::net
