#include "net/handshaker.h"

#include <fmt/format.h>

#include <charconv>

#include "net/openssl_lifetime.h"

namespace firmdb::net {
namespace {

constexpr std::size_t kMaxBacklogCount = 1024;
/// While more datagrams than this wait, no handshake of a client starts. Otherwise the started ones
/// would time out behind those of thousands of clients: journal/many-clients.md.
constexpr std::size_t kMaxAdmittingBacklogCount = 16;
constexpr std::size_t kMaxHandshakeCount = 512;
/// With the envelope, it fits the minimum IPv6 MTU.
constexpr std::size_t kMaxFlightBytes = 1200;
/// How often a handshake checks its retransmission timeout.
constexpr Duration kTimerInterval = std::chrono::milliseconds(20);
constexpr Duration kSilenceTimeout = std::chrono::seconds(1);
/// The server name of a renewal is this prefix and the id of the keys that it replaces.
constexpr std::string_view kRenewalPrefix = "renew-";

std::optional<SessionId> parse_renewed_id(std::string_view server_name) {
  if (!server_name.starts_with(kRenewalPrefix)) {
    return std::nullopt;
  }
  std::uint64_t id = 0;
  std::from_chars(server_name.begin() + kRenewalPrefix.size(), server_name.end(), id);
  return SessionId{id};
}

}  // namespace

Handshaker::Handshaker(LoopContext& context, std::function<void(HandshakeResult&)> on_result)
    : context_(context), on_result_(std::move(on_result)) {
  const std::optional<NodeId> node = context.options.node;
  if (const auto identity = context.dtls.get_identity(); !identity || identity->node != node) {
    throw std::runtime_error(fmt::format("the certificate was not issued to {}",
                                         node ? make_node_identity(*node).name : "a role"));
  }
}

void Handshaker::start_handshake(SessionId id, const SocketAddress& address, NodeId callee,
                                 std::optional<SessionId> renewed_id) {
  thread_.post_task([=, this] {
    const OpenSslLock lock = lock_openssl();
    std::unique_ptr<DtlsSession> dtls = create_session();
    if (renewed_id) {
      dtls->set_server_name(fmt::format("{}{}", kRenewalPrefix, fmt::underlying(*renewed_id)));
    }
    add_handshake({.id = id, .address = address, .callee = callee, .renewed_id = renewed_id},
                  std::move(dtls));
  });
}

void Handshaker::cancel_handshake(SessionId id) {
  thread_.post_task([this, id] {
    const OpenSslLock lock = lock_openssl();
    remove_handshake(id);
  });
}

void Handshaker::receive_datagram(const SocketAddress& source, const Envelope& envelope,
                                  ByteView body) {
  if (body.empty() || body.size() > kMaxFlightBytes || backlog_count_ >= kMaxBacklogCount) {
    ++context_.counters.datagrams_rejected;
    return;
  }
  ++backlog_count_;
  thread_.post_task([this, source, envelope, copy = Bytes(body)] {
    const OpenSslLock lock = lock_openssl();
    --backlog_count_;
    handle_datagram(source, envelope, copy);
  });
}

void Handshaker::handle_datagram(const SocketAddress& source, Envelope envelope, ByteView body) {
  const SessionId id = envelope.session;
  const auto found = handshakes_.find(id);
  if (found == handshakes_.end()) {
    const bool is_admitted =
        envelope.origin != Origin::kClient || backlog_count_ <= kMaxAdmittingBacklogCount;
    if (envelope.type == DatagramType::kHandshakeRequest && context_.options.node && is_admitted &&
        !removed_ids_.contains(id)) {
      accept_handshake(source, envelope, body);
    }
  } else if (Handshake& handshake = found->second; handshake.result.address == source) {
    handshake.result.location = envelope.location;
    handshake.last_received = read_monotonic_clock();
    advance_handshake(handshake, body);
  }
}

void Handshaker::accept_handshake(const SocketAddress& source, Envelope envelope, ByteView body) {
  if (const Handshake* preferred = find_preferred_handshake(source)) {
    // The peer is evidently running, so the flight does not wait for its timer.
    send_flight(*preferred);
    return;
  }
  std::unique_ptr<DtlsSession> dtls = create_session();
  if (!dtls->verify_cookie(body, Bytes(source.get_bytes()).append(get_bytes(envelope)))) {
    for (const Bytes& challenge : dtls->take_output()) {
      context_.send_datagram(source, DatagramType::kHandshakeResponse, envelope.session, challenge);
    }
  } else if (handshakes_.size() < kMaxHandshakeCount) {
    add_handshake({.id = envelope.session, .address = source, .location = envelope.location},
                  std::move(dtls));
  }
}

/// If two nodes call each other at once, the handshake that the lower NodeId started proceeds.
const Handshaker::Handshake* Handshaker::find_preferred_handshake(
    const SocketAddress& address) const {
  const auto found = std::ranges::find_if(handshakes_, [&](const auto& entry) {
    return entry.second.result.address == address && !entry.second.result.renewed_id &&
           entry.second.result.callee > context_.options.node;
  });
  return found == handshakes_.end() ? nullptr : &found->second;
}

void Handshaker::add_handshake(HandshakeResult result, std::unique_ptr<DtlsSession> dtls) {
  if (!result.renewed_id && result.callee > context_.options.node) {
    std::erase_if(handshakes_, [&](const auto& entry) {
      return entry.second.result.address == result.address && !entry.second.result.callee;
    });
  }
  const SessionId id = result.id;
  Handshake& handshake = handshakes_[id];
  handshake = {.result = std::move(result),
               .dtls = std::move(dtls),
               .last_received = read_monotonic_clock()};
  advance_handshake(handshake, {});
  start_timer(id);
}

void Handshaker::advance_handshake(Handshake& handshake, ByteView body) {
  HandshakeResult& result = handshake.result;
  const HandshakeState state = handshake.dtls->continue_handshake(body);
  std::vector<Bytes> flight = handshake.dtls->take_output();
  if (state == HandshakeState::kComplete) {
    result.final_flight = std::move(flight);
    finish_handshake(handshake, complete_result(handshake));
    return;
  }
  if (!flight.empty()) {
    handshake.last_flight = std::move(flight);
    send_flight(handshake);
  }
  if (state == HandshakeState::kFailed) {
    finish_handshake(handshake, handshake.dtls->describe_failure());
  }
}

std::string Handshaker::complete_result(Handshake& handshake) const {
  HandshakeResult& result = handshake.result;
  DtlsSession& dtls = *handshake.dtls;
  const TransportOptions& options = context_.options.transport;
  const std::optional<Identity> identity = dtls.get_peer_identity();
  const std::optional<VersionRange> versions = dtls.get_peer_versions();
  result.renewed_id = parse_renewed_id(dtls.get_server_name());
  if (!identity) {
    return "the certificate names neither a node nor a role";
  }
  if (!versions) {
    return "the peer's hello has no wire versions";
  }
  result.identity = *identity;
  result.peer_versions = *versions;
  result.peer_expiry = dtls.get_peer_expiry();
  result.max_datagram_bytes = options.max_datagram_bytes > 0
                                  ? options.max_datagram_bytes
                                  : find_max_datagram_bytes(result.address);
  result.cipher = dtls.create_cipher(options.max_key_usage);
  return result.cipher ? "" : "the peer did not use the extended master secret";
}

void Handshaker::start_timer(SessionId id) {
  thread_.post_delayed_task(kTimerInterval, [this, id] {
    const OpenSslLock lock = lock_openssl();
    const auto found = handshakes_.find(id);
    if (found == handshakes_.end()) {
      return;
    }
    if (read_monotonic_clock() - found->second.last_received > kSilenceTimeout) {
      // An initiator that cancels just falls silent, which is no error of the responder.
      if (found->second.result.callee) {
        finish_handshake(found->second, "no answer");
      } else {
        remove_handshake(id);
      }
      return;
    }
    advance_handshake(found->second, {});
    start_timer(id);
  });
}

void Handshaker::finish_handshake(Handshake& handshake, std::string error) {
  const auto result = std::make_shared<HandshakeResult>(std::move(handshake.result));
  remove_handshake(result->id);
  result->error = std::move(error);
  context_.poller.post_function([this, result] { on_result_(*result); });
}

void Handshaker::remove_handshake(SessionId id) {
  if (handshakes_.erase(id) > 0) {
    removed_ids_.insert(id);
    thread_.post_delayed_task(kSilenceTimeout, [this, id] { removed_ids_.erase(id); });
  }
}

void Handshaker::send_flight(const Handshake& handshake) const {
  const HandshakeResult& result = handshake.result;
  const DatagramType type =
      result.callee ? DatagramType::kHandshakeRequest : DatagramType::kHandshakeResponse;
  for (const Bytes& body : handshake.last_flight) {
    context_.send_datagram(result.address, type, result.id, body);
  }
}

std::unique_ptr<DtlsSession> Handshaker::create_session() const {
  const std::size_t configured_bytes = context_.options.transport.max_datagram_bytes;
  return std::make_unique<DtlsSession>(
      context_.dtls, configured_bytes > 0
                         ? std::min(configured_bytes - sizeof(Envelope), kMaxFlightBytes)
                         : kMaxFlightBytes);
}

}  // namespace firmdb::net
