#include "net/peer_table.h"

#include <fmt/format.h>
#include <openssl/rand.h>

namespace firmdb::net {
namespace {

constexpr Duration kHandshakeRetryDelay = std::chrono::milliseconds(100);
/// The callee has completed a handshake only to refuse it, and will refuse the next one too.
constexpr Duration kRefusalRetryDelay = std::chrono::seconds(1);
/// This many peers can have a full window in the socket buffer, half of which is kernel overhead.
constexpr std::size_t kFullWindowCount = 8;
constexpr std::size_t kMinReceiveWindowBytes = std::size_t{64} << 10U;
/// About 50 us of work.
constexpr std::size_t kMaintenanceBatchSize = 128;
/// A node's host name is looked up again once packets to it have had no answer for this long,
constexpr Duration kLookupSilence = std::chrono::milliseconds(500);
/// and while one of them was sent this recently.
constexpr Duration kMaxLookupIdleTime = std::chrono::milliseconds(1500);

std::optional<SessionVersion> negotiate_version(VersionRange own, VersionRange peer) {
  const std::uint8_t version = std::min(own.max, peer.max);
  return version >= std::max(own.min, peer.min) ? std::optional(SessionVersion{version, peer.max})
                                                : std::nullopt;
}

std::string describe_version_conflict(VersionRange own, VersionRange peer) {
  return fmt::format(
      "the peer supports wire versions {} to {}, and this process {} to {}: upgrade {}", peer.min,
      peer.max, own.min, own.max, peer.max < own.min ? "the peer" : "this process");
}

}  // namespace

PeerTable::PeerTable(LoopContext& context, FlushSchedule& schedule, RecordHandler on_early_record)
    : context_(context),
      schedule_(schedule),
      on_early_record_(std::move(on_early_record)),
      directory_(context),
      handshaker_(context, [this](HandshakeResult& result) { handle_result(result); }) {}

PeerTable::~PeerTable() {
  for (const auto& [id, peer] : peers_) {
    if (const Session* session = peer->session.get()) {
      send_notice(*session, kCloseNotice);
    }
  }
}

Peer* PeerTable::add_node_peer(PeerId id) {
  const bool is_other_node =
      is_node(id) && to_node_id(id) != context_.options.node && directory_.has_node(to_node_id(id));
  return is_other_node ? &add_peer(id) : nullptr;
}

Peer& PeerTable::add_peer(PeerId id) {
  std::unique_ptr<Peer>& peer = peers_[id];
  if (!peer) {
    peer = std::make_unique<Peer>(id, context_.options.transport, context_.counters);
    context_.counters.client_count += is_node(id) ? 0 : 1;
  }
  return *peer;
}

void PeerTable::remove_peer(Peer& peer) {
  const PeerId id = peer.id;
  context_.counters.client_count -= is_node(id) ? 0 : 1;
  schedule_.remove_peer(peer);
  peers_.erase(id);
}

SessionId PeerTable::add_session_id(Peer& peer) {
  SessionId id{};
  check_openssl_call(RAND_bytes(reinterpret_cast<unsigned char*>(&id), sizeof id) == 1,
                     "generate a session id");
  peers_by_session_[id] = &peer;
  return id;
}

void PeerTable::start_handshake(Peer& peer, MonotonicTime now) {
  if (!is_node(peer.id) || peer.handshake || now < peer.next_handshake_time) {
    return;
  }
  const NodeId node = to_node_id(peer.id);
  directory_.refresh_addresses(node);
  if (const auto addresses = directory_.get_addresses(node); !addresses.empty()) {
    const SessionId id = add_session_id(peer);
    peer.handshake = PendingHandshake{id};
    handshaker_.start_handshake(id, addresses[peer.failed_handshake_count % addresses.size()], node,
                                std::nullopt);
  }
}

void PeerTable::cancel_handshake(Peer& peer) {
  if (peer.handshake) {
    handshaker_.cancel_handshake(peer.handshake->id);
    peers_by_session_.erase(peer.handshake->id);
    peer.handshake.reset();
  }
}

void PeerTable::receive_handshake(const SocketAddress& source, const Envelope& envelope,
                                  ByteView body) {
  const Peer* peer = find_peer(envelope.session);
  const SessionKeys* keys =
      peer != nullptr && peer->session ? peer->session->keys.find_keys(envelope.session) : nullptr;
  if (keys == nullptr) {
    handshaker_.receive_datagram(source, envelope, body);
  } else if (peer->session->address == source) {
    send_final_flight(source, keys->id, keys->final_flight);
  }
}

// Versions 1 to 6 start with their version and a DatagramType, too.
void PeerTable::report_old_version(const ReceivedDatagram& datagram) {
  ByteReader reader(datagram.bytes);
  const std::uint8_t version = reader.read_byte();
  const auto type = static_cast<DatagramType>(reader.read_byte());
  if (version > 0 && version < kEnvelopeVersion && type == DatagramType::kHandshakeRequest &&
      !reader.has_failed()) {
    context_.report_error(fmt::format(
        "handshake with {} failed: {}", to_string(datagram.source),
        describe_version_conflict(context_.options.transport.wire_versions, {version, version})));
  }
}

bool PeerTable::finish_call(Peer& caller, SessionId id, std::vector<EarlyRecord>& early_records) {
  if (caller.session && caller.session->renewal_id == id) {
    cancel_renewal(*caller.session);
    return true;
  }
  if (!caller.handshake || caller.handshake->id != id) {
    return false;
  }
  early_records = std::move(caller.handshake->early_records);
  cancel_handshake(caller);
  return true;
}

void PeerTable::handle_result(HandshakeResult& result) {
  Peer* const caller = find_peer(result.id);
  std::vector<EarlyRecord> early_records;
  if (result.callee && (caller == nullptr || !finish_call(*caller, result.id, early_records))) {
    return;
  }
  std::string error = result.cipher ? find_refusal(result) : result.error;
  const bool is_refused = error.empty() && receive_refusal(result, early_records);
  if (is_refused) {
    error = "its cluster file does not list this node at this address";
  }
  if (!error.empty()) {
    if (result.callee && !result.renewed_id) {
      ++caller->failed_handshake_count;
      caller->next_handshake_time =
          read_monotonic_clock() + (is_refused ? kRefusalRetryDelay : kHandshakeRetryDelay);
    }
    ++context_.counters.handshakes_failed;
    context_.report_error(
        fmt::format("handshake with {} failed: {}", to_string(result.address), error));
    return;
  }
  if (result.renewed_id) {
    finish_renewal(result);
    return;
  }
  const std::optional<NodeId> node = result.identity.node;
  Peer& peer = add_peer(node ? to_peer_id(*node) : PeerId{next_client_number_++});
  open_session(peer, result);
  for (const EarlyRecord& record : early_records) {
    if (peer.session) {
      on_early_record_(peer, record);
    }
  }
}

std::string PeerTable::find_refusal(const HandshakeResult& result) {
  const auto& [name, node] = result.identity;
  if (result.callee && node != result.callee) {
    return fmt::format("expected {}, but the certificate is that of {}",
                       make_node_identity(*result.callee).name, name);
  }
  if (const VersionRange versions = context_.options.transport.wire_versions;
      !negotiate_version(versions, result.peer_versions)) {
    // The initiator needs it to authenticate this end's versions, and then refuses too.
    send_final_flight(result.address, result.id, result.final_flight);
    return describe_version_conflict(versions, result.peer_versions);
  }
  if (peers_by_session_.contains(result.id)) {
    return "the session id is in use";
  }
  if (result.renewed_id) {
    return find_renewal_refusal(result);
  }
  if (!node) {
    const std::size_t max_count = context_.options.transport.max_client_count;
    return context_.counters.client_count < max_count
               ? ""
               : fmt::format("max_client_count ({}) is reached", max_count);
  }
  if (node == context_.options.node ||
      std::ranges::count(directory_.get_addresses(*node), result.address) == 0) {
    directory_.refresh_addresses(*node);
    send_refusal(result);
    return fmt::format("the cluster file does not list {} at this address", name);
  }
  return "";
}

// The initiator needs the final flight to authenticate the refusal. The refusal precedes it, so
// that the initiator opens no session.
void PeerTable::send_refusal(const HandshakeResult& result) const {
  if (result.callee || !context_.encode_refusal_notice) {
    return;
  }
  if (const Bytes notice = context_.encode_refusal_notice(*result.identity.node); !notice.empty()) {
    send_record(result.address, DatagramType::kRefusal, result.id, *result.cipher, notice);
    send_final_flight(result.address, result.id, result.final_flight);
  }
}

bool PeerTable::receive_refusal(const HandshakeResult& result,
                                std::span<const EarlyRecord> early_records) {
  for (const EarlyRecord& record : early_records) {
    if (parse_envelope(record.datagram)->type != DatagramType::kRefusal) {
      continue;
    }
    Bytes buffer(record.datagram.size(), '\0');
    const auto [status, notice] = result.cipher->decrypt_record(record.datagram, buffer);
    if (status == RecordStatus::kAccepted) {
      if (context_.handle_refusal_notice) {
        context_.handle_refusal_notice(*result.callee, notice, context_.refresh_now());
      }
      return true;
    }
  }
  return false;
}

void PeerTable::open_session(Peer& peer, HandshakeResult& result) {
  cancel_handshake(peer);
  close_session(peer);
  const Instant now = context_.refresh_now();
  const std::size_t window_bytes = std::max(
      context_.socket.get_receive_buffer_bytes() / 2 / kFullWindowCount, kMinReceiveWindowBytes);
  const ConnectionOptions options{to_packet_bytes(result.max_datagram_bytes),
                                  static_cast<std::uint32_t>(window_bytes),
                                  to_packet_bytes(kBaseDatagramBytes)};
  peer.session = std::make_unique<Session>(Session{
      .address = result.address,
      .identity = result.identity,
      .version = *negotiate_version(context_.options.transport.wire_versions, result.peer_versions),
      .is_remote = result.location != context_.options.location,
      .is_initiator = result.callee.has_value(),
      .keys = {.current = install_keys(peer, result)},
      .last_received = now.monotonic,
      .last_sent = now.monotonic,
      .connection = Connection(options, peer.queue, context_.counters, now.monotonic)});
  ++context_.counters.session_count;
  add_client_expiry(*peer.session);
  // The acknowledgement gives the first round-trip sample.
  request_ack(peer, now.monotonic);
  context_.actor->on_connect(peer.id, result.identity.name, now);
}

std::unique_ptr<SessionKeys> PeerTable::install_keys(Peer& peer, HandshakeResult& result) {
  auto keys =
      std::make_unique<SessionKeys>(SessionKeys{.id = result.id,
                                                .cipher = std::move(result.cipher),
                                                .final_flight = std::move(result.final_flight),
                                                .peer_expiry = result.peer_expiry});
  peers_by_session_[result.id] = &peer;
  ++context_.counters.handshakes_completed;
  send_final_flight(result.address, keys->id, keys->final_flight);
  return keys;
}

void PeerTable::send_final_flight(const SocketAddress& address, SessionId id,
                                  std::span<const Bytes> flight) const {
  for (const Bytes& body : flight) {
    context_.send_datagram(address, DatagramType::kHandshakeResponse, id, body);
  }
}

void PeerTable::send_record(const SocketAddress& address, DatagramType type, SessionId id,
                            RecordCipher& cipher, ByteView plaintext) const {
  Bytes datagram(plaintext.size() + kRecordOverheadBytes, '\0');
  if (cipher.encrypt_record(context_.make_envelope(type, id), plaintext, datagram) > 0) {
    context_.send_datagram(address, type, id, ByteView(datagram).substr(sizeof(Envelope)));
  }
}

void PeerTable::send_notice(const Session& session, ByteView notice) const {
  const SessionKeys& keys = *session.keys.current;
  send_record(session.address, DatagramType::kData, keys.id, *keys.cipher, notice);
}

void PeerTable::request_ack(Peer& peer, MonotonicTime now) {
  peer.session->connection.request_ack();
  schedule_.schedule_peer(peer, now);
}

void PeerTable::close_session(Peer& peer) {
  if (!peer.session) {
    return;
  }
  const PeerId id = peer.id;
  const Instant now = context_.refresh_now();
  cancel_renewal(*peer.session);
  for (const SessionKeys* keys : peer.session->keys.list_keys()) {
    if (keys != nullptr) {
      peers_by_session_.erase(keys->id);
    }
  }
  --context_.counters.session_count;
  remove_client_expiry(*peer.session);
  if (is_node(id)) {
    peer.session->connection.restore_chunks();
    peer.session.reset();
    schedule_.schedule_peer(peer, now.monotonic);
  } else {
    remove_peer(peer);
  }
  context_.actor->on_disconnect(id, now);
}

void PeerTable::set_directory(const Directory& directory) {
  for (const NodeId node : directory_.replace_entries(directory)) {
    if (Peer* peer = find_peer(to_peer_id(node))) {
      cancel_handshake(*peer);
      close_session(*peer);
    }
  }
}

void PeerTable::add_client_expiry(const Session& session) {
  if (!session.identity.node) {
    client_expiries_.emplace(session.keys.current->peer_expiry, session.identity.name);
  }
}

void PeerTable::remove_client_expiry(const Session& session) {
  if (!session.identity.node) {
    client_expiries_.erase(
        client_expiries_.find({session.keys.current->peer_expiry, session.identity.name}));
  }
}

CertificateExpiry PeerTable::find_earliest_expiry() const {
  const auto earliest = client_expiries_.begin();
  if (earliest != client_expiries_.end() && earliest->first < context_.options.credentials.expiry) {
    return {earliest->first, earliest->second};
  }
  return {.time = context_.options.credentials.expiry};
}

bool PeerTable::is_expired(const Session& session, MonotonicTime now) const {
  const TransportOptions& options = context_.options.transport;
  return now - session.last_received >= options.idle_timeout ||
         session.keys.current->cipher->has_reached(options.max_key_usage);
}

bool PeerTable::has_moved(const Peer& peer, MonotonicTime now) {
  const Session& session = *peer.session;
  if (!is_node(peer.id) || session.last_sent - session.last_received < kLookupSilence) {
    return false;
  }
  const NodeId node = to_node_id(peer.id);
  if (now - session.last_sent < kMaxLookupIdleTime) {
    directory_.refresh_addresses(node);
  }
  return std::ranges::count(directory_.get_addresses(node), session.address) == 0;
}

void PeerTable::maintain_peer(Peer& peer, MonotonicTime now) {
  Session* const session = peer.session.get();
  if (session == nullptr) {
    if (!peer.handshake && peer.queue.empty()) {
      remove_peer(peer);
    }
    return;
  }
  if (is_expired(*session, now) || has_moved(peer, now)) {
    close_session(peer);
    return;
  }
  const Duration idle_timeout = context_.options.transport.idle_timeout;
  renew_keys_if_due(peer, now);
  if (now - session->keys.renewed_at >= idle_timeout) {
    discard_keys(session->keys.previous);
  }
  if (!context_.options.node &&
      now - std::min(session->last_received, session->last_sent) >= idle_timeout / 4) {
    request_ack(peer, now);
  }
}

bool PeerTable::maintain_peers(MonotonicTime now) {
  if (unmaintained_peers_.empty()) {
    for (const auto& [id, peer] : peers_) {
      unmaintained_peers_.push_back(id);
    }
  }
  for (std::size_t count = 0; count < kMaintenanceBatchSize && !unmaintained_peers_.empty();
       ++count) {
    Peer* const peer = find_peer(unmaintained_peers_.back());
    unmaintained_peers_.pop_back();
    if (peer != nullptr) {
      maintain_peer(*peer, now);
    }
  }
  return unmaintained_peers_.empty();
}

}  // namespace firmdb::net
