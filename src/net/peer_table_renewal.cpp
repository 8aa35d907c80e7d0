// Key renewal: a second handshake, whose keys replace those of an open session. Only the session's
// initiator starts one, because a client cannot respond. docs/formats/wire.md has the protocol.
#include "net/peer_table.h"

namespace firmdb::net {
namespace {

constexpr Duration kRenewalRetryInterval = std::chrono::seconds(1);

}  // namespace

void PeerTable::start_renewal(Peer& peer, MonotonicTime now) {
  Session& session = *peer.session;
  SessionKeys& keys = *session.keys.current;
  if (session.renewal_id || now < keys.next_renewal_time) {
    return;
  }
  keys.next_renewal_time = now + kRenewalRetryInterval;
  if (!session.is_initiator) {
    send_notice(session, kRenewalRequest);
  } else if (keys.is_confirmed) {
    const SessionId id = add_session_id(peer);
    session.renewal_id = id;
    handshaker_.start_handshake(id, session.address, to_node_id(peer.id), keys.id);
  } else {
    // The responder may still send with the previous keys, which another renewal would discard.
    request_ack(peer, now);
  }
}

std::string PeerTable::find_renewal_refusal(const HandshakeResult& result) const {
  const Peer* const peer = find_peer(*result.renewed_id);
  const Session* const session = peer != nullptr ? peer->session.get() : nullptr;
  if (session == nullptr || session->keys.current->id != result.renewed_id) {
    return "the session to renew is closed";
  }
  const bool is_same_peer = session->identity == result.identity &&
                            session->address == result.address &&
                            session->is_initiator == result.callee.has_value();
  return is_same_peer ? "" : "the session to renew belongs to another peer";
}

void PeerTable::finish_renewal(HandshakeResult& result) {
  Peer& peer = *find_peer(*result.renewed_id);
  Session& session = *peer.session;
  discard_keys(session.keys.next);
  session.keys.next = install_keys(peer, result);
  if (session.is_initiator) {
    activate_next_keys(session);
    request_ack(peer, context_.now.monotonic);
  }
}

void PeerTable::confirm_keys(Session& session, SessionKeys& keys) {
  keys.is_confirmed = true;
  keys.final_flight.clear();
  keys.next_renewal_time = {};
  if (&keys == session.keys.next.get()) {
    activate_next_keys(session);
  }
}

void PeerTable::activate_next_keys(Session& session) {
  KeyRing& keys = session.keys;
  discard_keys(keys.previous);
  remove_client_expiry(session);
  keys.previous = std::exchange(keys.current, std::move(keys.next));
  add_client_expiry(session);
  keys.renewed_at = context_.now.monotonic;
  ++context_.counters.key_renewals;
}

void PeerTable::discard_keys(std::unique_ptr<SessionKeys>& keys) {
  if (keys) {
    peers_by_session_.erase(keys->id);
    keys.reset();
  }
}

void PeerTable::cancel_renewal(Session& session) {
  if (const std::optional<SessionId> id = std::exchange(session.renewal_id, std::nullopt)) {
    handshaker_.cancel_handshake(*id);
    peers_by_session_.erase(*id);
  }
}

}  // namespace firmdb::net
