#include "shard/client_forwarder.h"

#include "base/codec.h"

namespace firmdb::shard {
namespace {

/// Forty Hello intervals.
constexpr Duration kIdleTimeout = std::chrono::seconds(2);
/// The client resends a request that takes longer.
constexpr Duration kRequestLifetime = std::chrono::milliseconds(400);

struct RequestHop {
  Login login;
  bool is_lookup = false;
};

struct ReplyHop {
  Priority priority = 0;
  Duration lifetime{};
  bool is_extended = false;
};

/// Between two replicas.
struct Message {
  Channel channel = Channel::kForwarded;
  ClientAddress client;
  std::variant<RequestHop, ReplyHop> hop;
  ByteView envelope;
};

SendOptions make_hop_options(Priority priority, Duration lifetime, bool is_extended) {
  return {.priority = std::min(priority, kCompletionPriority),
          .lifetime = lifetime,
          .is_urgent = true,
          .extension = is_extended ? LifetimeExtension::kOnceStarted : LifetimeExtension::kNever,
          .deduplication_key = kContentKey};
}

}  // namespace

template <typename Body>
void ClientForwarder::send_wrapped(PeerId peer, const Body& body, const SendOptions& options) {
  writer_.clear();
  encode_to(writer_, body);
  if (writer_.size() <= kMaxMessageBytes) {
    network_.send_message(peer, writer_.get_view(), options);
  }
}

bool ClientForwarder::forward_request(PeerId client, const Login& login, ByteView message,
                                      std::optional<NodeId> leader) {
  const auto request = decode_bytes<protocol::ForwardedRequest>(message);
  if (request && leader && !login.role.empty()) {
    send_wrapped(to_peer_id(*leader),
                 Message{.client = {process_id_, client},
                         .hop = RequestHop{login, request->is_lookup},
                         .envelope = request->envelope},
                 make_hop_options(request->priority, kRequestLifetime, true));
  }
  return request.has_value();
}

bool ClientForwarder::handle_message(NodeId sender, ByteView message, MonotonicTime now,
                                     std::optional<Request>& request) {
  std::optional<Message> decoded = decode_bytes<Message>(message);
  if (!decoded || is_node(decoded->client.peer)) {
    return false;
  }
  if (auto* hop = std::get_if<RequestHop>(&decoded->hop)) {
    const auto [entry, is_new] =
        peers_by_address_.try_emplace({sender, decoded->client}, PeerId{next_peer_});
    next_peer_ += is_new ? 1 : 0;
    connections_[entry->second] = {sender, decoded->client, now};
    request = {entry->second, std::move(hop->login), hop->is_lookup, decoded->envelope};
  } else if (decoded->client.process_id == process_id_) {
    const auto& reply = std::get<ReplyHop>(decoded->hop);
    SendOptions options = make_hop_options(
        reply.priority, std::clamp(reply.lifetime, Duration(), 2 * kMaxTimeout), reply.is_extended);
    options.priority = std::min(reply.priority, kControlPriority);
    send_wrapped(decoded->client.peer, protocol::ForwardedReply{.envelope = decoded->envelope},
                 options);
  }
  return true;
}

std::vector<PeerId> ClientForwarder::remove_idle_connections(MonotonicTime now) {
  std::vector<PeerId> peers;
  if (connections_.empty() || now < next_removal_at_) [[likely]] {
    return peers;
  }
  next_removal_at_ = now + (kIdleTimeout / 4);
  absl::erase_if(connections_, [&](const auto& entry) {
    const auto& [peer, connection] = entry;
    if (now - connection.last_request_at < kIdleTimeout) {
      return false;
    }
    peers_by_address_.erase({connection.follower, connection.client});
    peers.push_back(peer);
    return true;
  });
  return peers;
}

void ClientForwarder::send_message(PeerId peer, ByteView message, const SendOptions& options) {
  if (peer < PeerId{kFirstForwardedPeer}) [[likely]] {
    network_.send_message(peer, message, options);
  } else if (const auto found = connections_.find(peer); found != connections_.end()) {
    const ReplyHop hop{options.priority, options.lifetime,
                       options.extension != LifetimeExtension::kNever};
    SendOptions hop_options = options;
    if (options.deduplication_key > kContentKey) {
      hop_options.deduplication_key = absl::HashOf(peer, options.deduplication_key);
    }
    send_wrapped(to_peer_id(found->second.follower),
                 Message{.client = found->second.client, .hop = hop, .envelope = message},
                 hop_options);
  }
}

PeerId ClientForwarder::get_next_hop(PeerId peer) const {
  const auto found = connections_.find(peer);
  return found != connections_.end() ? to_peer_id(found->second.follower) : peer;
}

}  // namespace firmdb::shard
