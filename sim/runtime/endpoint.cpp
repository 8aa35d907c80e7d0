#include "sim/runtime/endpoint.h"

#include "base/assert.h"
#include "sim/runtime/message_format.h"
#include "sim/runtime/packet_link.h"

namespace firmdb::sim {
namespace {

constexpr Duration kHandshakeRetryDelay = 10ms;
constexpr Duration kRetransmissionMargin = 2ms;

}  // namespace

/// One end of a session.
struct Endpoint::Session {
  enum class State : std::uint8_t { kConnecting, kEstablished, kClosed };

  PeerId peer{};
  Endpoint* remote = nullptr;
  Duration round_trip{};
  State state = State::kConnecting;
  std::weak_ptr<Session> remote_session;
  /// Sent while connecting.
  std::vector<MessagePointer> queued_messages;
  WallTime last_arrival_time;
  std::size_t backlog_bytes = 0;
  /// Set while an established session has a rate limit.
  std::shared_ptr<PacketLink> packet_link;
  /// Set once it is established.
  std::optional<SessionVersion> version;
};

struct Endpoint::Message {
  Message(ByteView bytes, WallTime now, const SendOptions& send_options)
      : payload(bytes), expires_at(now + send_options.lifetime), options(send_options) {}
  Message(const Message&) = delete;
  Message& operator=(const Message&) = delete;
  ~Message() {
    if (session) {
      session->backlog_bytes -= payload.size();
    }
  }

  /// The message counts as backlog until it is handled or expires.
  void attach_session(const SessionPointer& sending_session) {
    session = sending_session;
    session->backlog_bytes += payload.size();
  }

  Bytes payload;
  WallTime expires_at;
  SendOptions options;
  SessionPointer session;
};

Endpoint::Endpoint(World& world, Process& process, const Host& host, std::string identity)
    : world_(world), process_(process), host_(host), identity_(std::move(identity)) {
  if (host.node) {
    name_ = fmt::format("n{}.{}", host.node->get_shard(), host.node->replica);
    world.node_endpoints[*host.node] = this;
  } else {
    name_ = fmt::format("{}@{}", identity_, host.location);
  }
}

void Endpoint::discard_sessions() {
  for (const auto& [peer, session] : sessions_) {
    session->state = Session::State::kClosed;
    session->packet_link.reset();
  }
  sessions_.clear();
}

void Endpoint::reset_sessions() {
  while (!sessions_.empty()) {
    const SessionPointer session = sessions_.begin()->second;
    close_session(session);
  }
}

void Endpoint::send_message(PeerId peer, ByteView message, const SendOptions& options) {
  FIRMDB_ASSERT(!message.empty() && message.size() <= kMaxMessageBytes);
  FIRMDB_ASSERT(!host_.node || peer != to_peer_id(*host_.node));
  ++sent_message_count_;
  if (world_.send_observer) {
    world_.send_observer(host_, message);
  }
  auto entry = sessions_.find(peer);
  if (entry == sessions_.end()) {
    if (!is_node(peer) || !world_.node_endpoints.contains(to_node_id(peer))) {
      return;
    }
    schedule_handshake(add_session(peer, *world_.node_endpoints[to_node_id(peer)]), {});
    entry = sessions_.find(peer);
  }
  const SessionPointer& session = entry->second;
  const WallTime now = world_.scheduler.get_time();
  auto copy = std::make_shared<Message>(message, now, options);
  if (session->state == Session::State::kEstablished) {
    send_established(session, copy, process_.get_busy_time() - now);
  } else {
    session->queued_messages.push_back(std::move(copy));
  }
}

void Endpoint::send_established(const SessionPointer& session, const MessagePointer& message,
                                Duration departure_delay) {
  if (session->packet_link) {
    session->packet_link->send_message(message->payload, message->options);
  } else {
    message->attach_session(session);
    transmit_message(message, departure_delay);
  }
}

const PacketLink* Endpoint::find_packet_link(PeerId peer) const {
  const auto entry = sessions_.find(peer);
  return entry == sessions_.end() ? nullptr : entry->second->packet_link.get();
}

Priority Endpoint::get_min_prompt_priority(PeerId peer, Duration max_delay) const {
  const PacketLink* link = find_packet_link(peer);
  return link != nullptr ? link->get_connection().get_min_prompt_priority(max_delay) : 0;
}

std::size_t Endpoint::get_spare_bytes(PeerId peer, Priority priority, Duration max_delay,
                                      std::size_t max_bytes) const {
  if (const PacketLink* link = find_packet_link(peer)) {
    return link->get_connection().get_spare_bytes(priority, max_delay, max_bytes);
  }
  return max_bytes - std::min(get_backlog_bytes(peer), max_bytes);
}

std::optional<Duration> Endpoint::get_round_trip(PeerId peer) const {
  if (const PacketLink* link = find_packet_link(peer)) {
    return link->get_connection().get_round_trip();
  }
  const auto entry = sessions_.find(peer);
  if (entry == sessions_.end() || entry->second->state != Session::State::kEstablished) {
    return std::nullopt;
  }
  const Host& remote = entry->second->remote->host_;
  const bool is_local = remote.location == host_.location;
  return entry->second->round_trip + (is_local ? 0 : 2) * world_.links.get_options().mean_jitter +
         world_.links.get_queue_delay(host_, remote) + world_.links.get_queue_delay(remote, host_);
}

std::optional<SessionVersion> Endpoint::get_session_version(PeerId peer) const {
  const auto entry = sessions_.find(peer);
  return entry != sessions_.end() ? entry->second->version : std::nullopt;
}

std::size_t Endpoint::get_backlog_bytes(PeerId peer) const {
  if (const PacketLink* link = find_packet_link(peer)) {
    return link->get_backlog_bytes();
  }
  const auto entry = sessions_.find(peer);
  return entry == sessions_.end() ? 0 : entry->second->backlog_bytes;
}

Endpoint::SessionPointer Endpoint::add_session(PeerId peer, Endpoint& remote) {
  const Duration round_trip =
      world_.links.get_options().get_round_trip(host_.location, remote.host_.location);
  return sessions_.try_emplace(peer, std::make_shared<Session>(Session{peer, &remote, round_trip}))
      .first->second;
}

void Endpoint::close_session(const SessionPointer& session) {
  const Session::State state = std::exchange(session->state, Session::State::kClosed);
  session->packet_link.reset();
  if (state != Session::State::kClosed) {
    sessions_.erase(session->peer);
  }
  if (state == Session::State::kEstablished) {
    world_.trace.print_event("{} disconnects from {}", name_, session->remote->name_);
    process_.post_event(
        [peer = session->peer](Actor& actor, Instant now) { actor.on_disconnect(peer, now); });
  }
}

void Endpoint::schedule_handshake(const SessionPointer& session, Duration delay) {
  world_.scheduler.schedule_after(delay + 2 * session->round_trip, [this, session] {
    if (session->state == Session::State::kConnecting) {
      finish_handshake(session);
    }
  });
}

void Endpoint::finish_handshake(const SessionPointer& session) {
  std::erase_if(session->queued_messages, [&](const MessagePointer& message) {
    return message->expires_at < world_.scheduler.get_time();
  });
  Endpoint& remote = *session->remote;
  if (!process_.is_running() || !remote.process_.is_running() ||
      !world_.links.draw_transmission(host_, remote.host_) ||
      !world_.links.draw_transmission(remote.host_, host_)) {
    schedule_handshake(session, kHandshakeRetryDelay);
    return;
  }
  const PeerId own_id = host_.node ? to_peer_id(*host_.node) : PeerId{remote.next_client_peer_++};
  if (const auto entry = remote.sessions_.find(own_id);
      entry != remote.sessions_.end() && entry->second->state == Session::State::kEstablished) {
    remote.close_session(SessionPointer(entry->second));
  }
  const SessionPointer remote_session = remote.add_session(own_id, *this);
  connect_packet_links(session, remote_session);
  remote.establish_session(remote_session, session);
  establish_session(session, remote_session);
}

void Endpoint::connect_packet_links(const SessionPointer& session,
                                    const SessionPointer& remote_session) {
  const auto& get_bandwidth_mbps = world_.links.get_options().get_bandwidth_mbps;
  const double bandwidth_mbps =
      get_bandwidth_mbps ? get_bandwidth_mbps(host_, session->remote->host_) : 0;
  if (bandwidth_mbps == 0) {
    return;
  }
  const auto create_link = [&](Endpoint& owner, const SessionPointer& end) {
    auto deliver_message = [&owner, peer = end->peer](ByteView message) {
      owner.process_.post_event([peer, payload = Bytes(message)](Actor& actor, Instant now) {
        actor.on_message(peer, payload, now);
      });
    };
    auto handle_reset = [&owner, weak_end = std::weak_ptr(end)] {
      owner.close_session(weak_end.lock());
    };
    end->packet_link = std::make_shared<PacketLink>(
        owner.world_, owner.process_,
        PacketLink::Options{owner.host_, end->remote->host_, &end->remote->process_, bandwidth_mbps,
                            deliver_message, handle_reset});
  };
  create_link(*this, session);
  create_link(*session->remote, remote_session);
  session->packet_link->connect_peer(remote_session->packet_link);
  remote_session->packet_link->connect_peer(session->packet_link);
}

void Endpoint::establish_session(const SessionPointer& session,
                                 const SessionPointer& remote_session) {
  world_.trace.print_event("{} connects to {}", name_, session->remote->name_);
  session->state = Session::State::kEstablished;
  session->remote_session = remote_session;
  const ClusterVersion peer_version = session->remote->max_version_;
  session->version = {std::min(max_version_, peer_version), peer_version};
  process_.post_event([session](Actor& actor, Instant now) {
    actor.on_connect(session->peer, session->remote->identity_, now);
  });
  for (const MessagePointer& message : std::exchange(session->queued_messages, {})) {
    if (message->expires_at >= world_.scheduler.get_time()) {
      send_established(session, message, {});
    }
  }
}

void Endpoint::transmit_message(const MessagePointer& message, Duration departure_delay) {
  Session& session = *message->session;
  const Host& receiver = session.remote->host_;
  const bool is_redundant = message->options.is_redundant && receiver.location != host_.location;
  std::optional transmission = world_.links.draw_transmission(host_, receiver);
  if (!transmission && is_redundant) {
    transmission = world_.links.draw_transmission(host_, receiver);
  }
  if (!transmission) {
    schedule_retransmission(message);
    return;
  }
  WallTime arrival_time = world_.scheduler.get_time() + departure_delay + transmission->delay;
  if (!transmission->is_reordered) {
    arrival_time = session.last_arrival_time = std::max(arrival_time, session.last_arrival_time);
  }
  const auto deliver = [this, message] { deliver_message(message); };
  world_.scheduler.schedule_at(arrival_time, deliver);
  if (world_.links.draw_duplicate()) {
    const Duration max_delay = world_.random.draw_choice<Duration>({1ms, 20ms, 400ms});
    world_.scheduler.schedule_at(arrival_time + world_.random.draw_duration({}, max_delay),
                                 deliver);
  }
}

void Endpoint::schedule_retransmission(const MessagePointer& message) {
  const WallTime time =
      world_.scheduler.get_time() + message->session->round_trip + kRetransmissionMargin;
  if (time >= message->expires_at || message->session->state == Session::State::kClosed) {
    return;
  }
  world_.scheduler.schedule_at(time, [this, message] {
    if (process_.is_running() && message->session->state == Session::State::kEstablished) {
      transmit_message(message, {});
    } else {
      schedule_retransmission(message);
    }
  });
}

void Endpoint::deliver_message(const MessagePointer& message) {
  const SessionPointer& session = message->session;
  Endpoint& remote = *session->remote;
  const SessionPointer remote_session = session->remote_session.lock();
  if (remote_session && remote_session->state == Session::State::kEstablished) {
    remote.process_.post_event(
        [this, message, peer = remote_session->peer](Actor& actor, Instant now) {
          world_.trace.record_message(message->payload);
          if (world_.trace.is_printing()) {
            world_.trace.print_event("{} > {} {}", name_, message->session->remote->name_,
                                     format_message(message->payload, host_.node.has_value()));
          }
          actor.on_message(peer, message->payload, now);
        });
  } else if (!remote.process_.is_running()) {
    return;
  } else if (const auto reset = world_.links.draw_transmission(remote.host_, host_)) {
    world_.scheduler.schedule_after(reset->delay, [this, session] { close_session(session); });
  }
}

}  // namespace firmdb::sim
