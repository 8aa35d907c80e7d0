// The peers of an Endpoint, and the opening, authorization, replacement and expiry of their
// sessions. Loop thread only. A method that closes a client's session destroys its Peer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "net/flush_schedule.h"
#include "net/handshaker.h"
#include "net/node_directory.h"

namespace firmdb::net {

class PeerTable {
 public:
  using RecordHandler = std::function<void(Peer&, const EarlyRecord&)>;

  PeerTable(LoopContext& context, FlushSchedule& schedule, RecordHandler on_early_record);
  /// Sends a close notice on each session.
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
  /// Reports the handshake request of a build whose envelope this one cannot parse.
  void report_old_version(const ReceivedDatagram& datagram);
  void close_session(Peer& peer);
  /// Sends a packet that the peer acknowledges at once. Requires a session, as the next two do.
  void request_ack(Peer& peer, MonotonicTime now);

  void renew_keys_if_due(Peer& peer, MonotonicTime now) {
    const SessionKeys& keys = *peer.session->keys.current;
    if (keys.is_renewal_requested ||
        keys.cipher->has_reached(context_.options.transport.renewal_key_usage)) [[unlikely]] {
      start_renewal(peer, now);
    }
  }
  /// Call it for the first authentic record of `keys`.
  void confirm_keys(Session& session, SessionKeys& keys);

  [[nodiscard]] CertificateExpiry find_earliest_expiry() const;
  void set_directory(const Directory& directory);
  /// Closes expired sessions, renews keys, sends keepalives and frees unused peers. One call visits
  /// a bounded number of peers, and returns true if that completes a pass over all of them.
  bool maintain_peers(MonotonicTime now);

 private:
  Peer& add_peer(PeerId id);
  void remove_peer(Peer& peer);
  void handle_result(HandshakeResult& result);
  /// Returns why the authenticated peer may not have a session, or an empty string.
  std::string find_refusal(const HandshakeResult& result);
  /// Sends the refusal notice, if there is one, to the node that started the handshake `result`.
  void send_refusal(const HandshakeResult& result) const;
  /// Returns true, and handles the notice, if one of `early_records` is an authentic refusal.
  bool receive_refusal(const HandshakeResult& result, std::span<const EarlyRecord> early_records);
  void open_session(Peer& peer, HandshakeResult& result);
  /// Ends the handshake that this end started. Returns false if it was cancelled.
  bool finish_call(Peer& caller, SessionId id, std::vector<EarlyRecord>& early_records);
  /// Returns a new random id, for which find_peer() returns `peer`.
  SessionId add_session_id(Peer& peer);
  /// Registers the keys of `result` and sends its final flight.
  std::unique_ptr<SessionKeys> install_keys(Peer& peer, HandshakeResult& result);
  void send_final_flight(const SocketAddress& address, SessionId id,
                         std::span<const Bytes> flight) const;
  void send_record(const SocketAddress& address, DatagramType type, SessionId id,
                   RecordCipher& cipher, ByteView plaintext) const;
  /// Sends kRenewalRequest or kCloseNotice at once.
  void send_notice(const Session& session, ByteView notice) const;
  [[nodiscard]] bool is_expired(const Session& session, MonotonicTime now) const;
  /// Whether the node of a silent session has another address by now. Starts a lookup of its name.
  bool has_moved(const Peer& peer, MonotonicTime now);
  void maintain_peer(Peer& peer, MonotonicTime now);
  /// These two ignore a session with a node.
  void add_client_expiry(const Session& session);
  void remove_client_expiry(const Session& session);

  void start_renewal(Peer& peer, MonotonicTime now);
  [[nodiscard]] std::string find_renewal_refusal(const HandshakeResult& result) const;
  void finish_renewal(HandshakeResult& result);
  void activate_next_keys(Session& session);
  void discard_keys(std::unique_ptr<SessionKeys>& keys);
  void cancel_renewal(Session& session);

  LoopContext& context_;
  FlushSchedule& schedule_;
  const RecordHandler on_early_record_;
  absl::flat_hash_map<PeerId, std::unique_ptr<Peer>> peers_;
  absl::flat_hash_map<SessionId, Peer*> peers_by_session_;
  /// Those that the current pass of maintain_peers() has not visited.
  std::vector<PeerId> unmaintained_peers_;
  /// When the certificate of each connected client expires, and its name.
  std::multiset<std::pair<decltype(CertificateExpiry::time), std::string>> client_expiries_;
  std::uint64_t next_client_number_ = kFirstClientPeer;
  NodeDirectory directory_;
  Handshaker handshaker_;
};

}  // namespace firmdb::net
