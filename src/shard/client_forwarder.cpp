#include "shard/client_forwarder.h"

#include "base/codec.h"

namespace firmdb::shard {
namespace {

/// Twice the longest interval between the Hellos of a forwarded client.
constexpr Duration kIdleTimeout = std::chrono::seconds(2);
/// The client resends a request that takes longer.
constexpr Duration kRequestLifetime = std::chrono::milliseconds(400);

/// A Hello interval, and as much again until the credit is used.
constexpr Duration kCreditTime = std::chrono::milliseconds(100);
constexpr std::size_t kMaxLiveCreditBytes = std::size_t{64} << 10U;
constexpr std::size_t kMaxCatchUpCreditBytes = std::size_t{512} << 10U;

struct RequestHop {
  Login login;
  bool is_lookup = false;
  StreamCredit credit;
};

/// The SendOptions for the follower's link to the client.
struct ReplyHop {
  Priority priority = 0;
  Duration lifetime{};
  LifetimeExtension extension = LifetimeExtension::kNever;
  std::uint64_t deduplication_key = 0;
};

/// Between two replicas.
struct Message {
  Channel channel = Channel::kForwarded;
  ClientAddress client;
  std::variant<RequestHop, ReplyHop> hop;
  ByteView envelope;
};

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
    const StreamCredit credit{
        network_.get_spare_bytes(client, kCompletionPriority, kCreditTime, kMaxLiveCreditBytes),
        network_.get_spare_bytes(client, 0, kCreditTime, kMaxCatchUpCreditBytes)};
    send_wrapped(to_peer_id(*leader),
                 Message{.client = {process_id_, client},
                         .hop = RequestHop{login, request->is_lookup, credit},
                         .envelope = request->envelope},
                 {.priority = std::min(request->priority, kCompletionPriority),
                  .lifetime = kRequestLifetime,
                  .is_urgent = true,
                  .extension = LifetimeExtension::kOnceStarted,
                  .deduplication_key = absl::HashOf(client, message)});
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
    connections_[entry->second] = {sender, decoded->client, now, hop->credit};
    request = {entry->second, std::move(hop->login), hop->is_lookup, decoded->envelope};
  } else if (decoded->client.process_id == process_id_) {
    const auto& reply = std::get<ReplyHop>(decoded->hop);
    const SendOptions options{.priority = std::min(reply.priority, kControlPriority),
                              .lifetime = std::clamp(reply.lifetime, Duration(), 2 * kMaxTimeout),
                              .is_urgent = true,
                              .extension = reply.extension,
                              .deduplication_key = reply.deduplication_key};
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
  if (!is_forwarded(peer)) [[likely]] {
    network_.send_message(peer, message, options);
  } else if (const auto found = connections_.find(peer); found != connections_.end()) {
    const ReplyHop hop{options.priority, options.lifetime, options.extension,
                       options.deduplication_key};
    if (options.extension == LifetimeExtension::kAlways) {
      found->second.credit.spend_bytes(options.priority, message.size());
    }
    SendOptions hop_options = options;
    if (options.deduplication_key > kContentKey) {
      hop_options.deduplication_key = absl::HashOf(peer, options.deduplication_key);
    }
    send_wrapped(to_peer_id(found->second.follower),
                 Message{.client = found->second.client, .hop = hop, .envelope = message},
                 hop_options);
  }
}

std::size_t ClientForwarder::get_spare_bytes(PeerId peer, Priority priority, Duration max_delay,
                                             std::size_t max_bytes) const {
  const std::size_t spare_bytes =
      network_.get_spare_bytes(get_next_hop(peer), priority, max_delay, max_bytes);
  const auto found = connections_.find(peer);
  return found != connections_.end()
             ? std::min(spare_bytes, found->second.credit.get_bytes(priority))
             : spare_bytes;
}

PeerId ClientForwarder::get_next_hop(PeerId peer) const {
  const auto found = connections_.find(peer);
  return found != connections_.end() ? to_peer_id(found->second.follower) : peer;
}

}  // namespace firmdb::shard
