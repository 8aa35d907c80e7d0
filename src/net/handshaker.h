// Runs DTLS handshakes on its own thread, because each costs about a millisecond of CPU time.
// The loop thread calls the public methods and receives the results.
#pragma once

#include <map>
#include <set>

#include "net/loop_context.h"
#include "net/task_thread.h"

namespace firmdb::net {

struct HandshakeResult {
  SessionId id{};
  SocketAddress address;
  /// The node that this end called. nullopt if this end is the responder.
  std::optional<NodeId> callee;
  /// Set if the handshake renews the keys with this id instead of opening a session.
  std::optional<SessionId> renewed_id;
  SiteId location = 0;
  /// Null after a failure, whose cause is in `error`.
  std::unique_ptr<RecordCipher> cipher;
  std::string error;
  Identity identity;
  WallTime peer_expiry;
  VersionRange peer_versions;
  std::size_t max_datagram_bytes = 0;
  /// The responder's last flight. Sending it accepts the session.
  std::vector<Bytes> final_flight;
};

class Handshaker {
 public:
  /// Throws std::runtime_error if the credentials are not those of context.options.node.
  Handshaker(LoopContext& context, std::function<void(HandshakeResult&)> on_result);

  /// Produces one result, unless it is cancelled first.
  void start_handshake(SessionId id, const SocketAddress& address, NodeId callee,
                       std::optional<SessionId> renewed_id);
  void cancel_handshake(SessionId id);
  /// Copies `body`, or drops it if the thread has a full backlog.
  void receive_datagram(const SocketAddress& source, const Envelope& envelope, ByteView body);

 private:
  /// After a restart, the handshakes of all peers must not delay the established sessions.
  static constexpr int kNiceIncrement = 5;

  struct Handshake {
    HandshakeResult result;
    std::unique_ptr<DtlsSession> dtls;
    std::vector<Bytes> last_flight;
    MonotonicTime last_received;
  };

  void handle_datagram(const SocketAddress& source, Envelope envelope, ByteView body);
  void accept_handshake(const SocketAddress& source, Envelope envelope, ByteView body);
  [[nodiscard]] const Handshake* find_preferred_handshake(const SocketAddress& address) const;
  void add_handshake(HandshakeResult result, std::unique_ptr<DtlsSession> dtls);
  void advance_handshake(Handshake& handshake, ByteView body);
  /// Fills the result of a complete handshake. Returns an error, or an empty string.
  std::string complete_result(Handshake& handshake) const;
  void start_timer(SessionId id);
  /// An empty `error` means success. Destroys `handshake`.
  void finish_handshake(Handshake& handshake, std::string error);
  void remove_handshake(SessionId id);
  void send_flight(const Handshake& handshake) const;
  [[nodiscard]] std::unique_ptr<DtlsSession> create_session() const;

  LoopContext& context_;
  const std::function<void(HandshakeResult&)> on_result_;
  std::atomic<std::size_t> backlog_count_ = 0;
  /// Only thread_ uses these two.
  std::map<SessionId, Handshake> handshakes_;
  /// Recently removed, so that a late copy of a ClientHello does not start its handshake again.
  std::set<SessionId> removed_ids_;
  TaskThread thread_{"firmdb-dtls", kNiceIncrement};
};

}  // namespace firmdb::net
