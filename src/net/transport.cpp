#include "net/transport.h"

namespace firmdb::net {
namespace {

/// How often a peer without a session retries the handshake and drops expired messages.
constexpr Duration kDisconnectedInterval = std::chrono::milliseconds(20);
constexpr std::size_t kMaxEarlyRecordCount = 64;

}  // namespace

Transport::Transport(LoopContext& context)
    : context_(context),
      peers_(context, schedule_,
             [this](Peer& peer, const EarlyRecord& early) {
               handle_record(peer, *peer.session->keys.current, early.datagram, early.arrived_at);
             }),
      linger_policy_(context.options.transport) {
  while (context.options.emulation && delay_queues_.size() < kOriginCount) {
    delay_queues_.emplace_back(*context.options.emulation, context.options.location,
                               std::random_device()());
  }
}

void Transport::send_message(PeerId id, ByteView message, SendOptions options, MonotonicTime now) {
  Peer* peer = peers_.find_peer(id);
  if (peer == nullptr) [[unlikely]] {
    peer = peers_.add_node_peer(id);
    if (peer == nullptr) {
      ++context_.counters.messages_dropped;
      return;
    }
  }
  auto linger = LingerPolicy::Linger::kLocal;
  if (peer->session && peer->session->is_remote) {
    Connection& connection = peer->session->connection;
    linger =
        linger_policy_.add_remote_message(connection.get_round_trip().value_or(Duration()), now);
    // A copy that left sooner would end the linger of all other messages.
    connection.set_copy_delay(linger == LingerPolicy::Linger::kLong ? LingerPolicy::kLongLinger
                                                                    : kCopyDelay);
  } else {
    options.is_redundant = false;
  }
  peer->queue.push_message(message, options, now);
  schedule_.schedule_peer(*peer,
                          options.is_urgent ? now : linger_policy_.join_interval(linger, now));
}

bool Transport::receive_datagrams(Origin origin, Hook between_datagrams) {
  DelayQueue* const delay_queue =
      delay_queues_.empty() ? nullptr : &delay_queues_[static_cast<std::size_t>(origin)];
  const MonotonicTime start = context_.now.monotonic;
  const std::span<const ReceivedDatagram> batch = context_.socket.receive_batch(origin);
  for (const ReceivedDatagram& datagram : batch) {
    const std::optional<Envelope> envelope = parse_envelope(datagram.bytes);
    if (!envelope) {
      peers_.report_old_version(datagram);
      ++context_.counters.datagrams_rejected;
    } else if (delay_queue == nullptr) {
      handle_datagram(datagram);
      between_datagrams();
    } else if (!delay_queue->push_datagram(datagram, envelope->location)) {
      ++context_.counters.datagrams_dropped_by_emulation;
    }
  }
  bool has_more = batch.size() == UdpSocket::kBatchSize;
  MonotonicTime& read_until = read_until_[static_cast<std::size_t>(origin)];
  read_until = has_more ? batch.back().arrived_at : start;
  if (delay_queue != nullptr) {
    has_more = release_datagrams(*delay_queue, between_datagrams) || has_more;
    read_until = std::min(read_until, delay_queue->get_next_time());
  }
  return has_more;
}

bool Transport::release_datagrams(DelayQueue& queue, Hook between_datagrams) {
  const MonotonicTime now = read_monotonic_clock();
  for (std::size_t count = 0; count < UdpSocket::kBatchSize; ++count) {
    const std::optional<ReceivedDatagram> datagram = queue.pop_due_datagram(now);
    if (!datagram) {
      return false;
    }
    handle_datagram(*datagram);
    between_datagrams();
  }
  return true;
}

void Transport::handle_datagram(const ReceivedDatagram& datagram) {
  const Envelope envelope = *parse_envelope(datagram.bytes);
  if (envelope.type < DatagramType::kData) {
    peers_.receive_handshake(datagram.source, envelope, datagram.bytes.substr(sizeof envelope));
    return;
  }
  Peer* const peer = peers_.find_peer(envelope.session);
  SessionKeys* const keys =
      peer != nullptr && peer->session && peer->session->address == datagram.source
          ? peer->session->keys.find_keys(envelope.session)
          : nullptr;
  if (envelope.type == DatagramType::kData) {
    if (keys != nullptr) [[likely]] {
      handle_record(*peer, *keys, datagram.bytes, datagram.arrived_at);
    } else {
      handle_unknown_record(peer, datagram, envelope.session);
    }
  } else if (keys != nullptr && keys == peer->session->keys.current.get()) {
    // This includes a refusal that the final flight has overtaken. The next handshake repeats it.
    handle_reset(*peer);
  } else if (envelope.type == DatagramType::kRefusal) {
    handle_unknown_record(peer, datagram, envelope.session);
  } else {
    ++context_.counters.datagrams_rejected;
  }
}

void Transport::handle_unknown_record(Peer* peer, const ReceivedDatagram& datagram, SessionId id) {
  if (peer != nullptr && peer->handshake && peer->handshake->id == id &&
      peer->handshake->early_records.size() < kMaxEarlyRecordCount) {
    peer->handshake->early_records.push_back({Bytes(datagram.bytes), datagram.arrived_at});
    return;
  }
  ++context_.counters.datagrams_rejected;
  // An address translator may have given a client another port.
  const bool is_moved_client = peer != nullptr && !is_node(peer->id) && peer->session &&
                               peer->session->address != datagram.source;
  if ((peer == nullptr || is_moved_client) && context_.options.node) {
    // No larger than the datagram that it answers, so it cannot amplify an attack.
    context_.send_datagram(datagram.source, DatagramType::kReset, id, {});
  }
}

/// A reset is not authenticated, so it closes nothing. If the peer has lost the session, the
/// handshake replaces it. If not, the acknowledgement arrives first and cancels the handshake.
void Transport::handle_reset(Peer& peer) {
  if (is_node(peer.id) && !peer.handshake) {
    const MonotonicTime now = read_monotonic_clock();
    peers_.start_handshake(peer, now);
    if (peer.handshake) {
      peers_.request_ack(peer, now);
    }
  }
}

void Transport::handle_dropped_record(Peer& peer, RecordStatus status) {
  EndpointCounters& counters = context_.counters;
  ++(status == RecordStatus::kDuplicate ? counters.datagrams_duplicated
                                        : counters.datagrams_rejected);
  peers_.renew_keys_if_due(peer, context_.now.monotonic);
}

void Transport::handle_renewal_request(Peer& peer, SessionKeys& keys) {
  keys.is_renewal_requested = true;
  // If `keys` are already replaced, this packet makes the responder activate the new ones.
  peers_.request_ack(peer, context_.now.monotonic);
}

void Transport::handle_record(Peer& peer, SessionKeys& keys, ByteView datagram,
                              MonotonicTime arrived_at) {
  Session& session = *peer.session;
  const auto [status, packet] = keys.cipher->decrypt_record(datagram, plaintext_);
  if (status != RecordStatus::kAccepted) [[unlikely]] {
    handle_dropped_record(peer, status);
    return;
  }
  if (packet == kCloseNotice) [[unlikely]] {
    peers_.close_session(peer);
    return;
  }
  if (!keys.is_confirmed) [[unlikely]] {
    peers_.confirm_keys(session, keys);
  }
  peers_.cancel_handshake(peer);
  session.last_received = context_.refresh_now().monotonic;
  if (packet == kRenewalRequest) [[unlikely]] {
    handle_renewal_request(peer, keys);
    return;
  }
  context_.receive_delay = session.last_received - arrived_at;
  const auto deliver_message = [&](ByteView message) {
    ++context_.counters.messages_received;
    context_.actor->on_message(peer.id, message, context_.get_message_instant());
  };
  if (!session.connection.receive_packet(packet, arrived_at, session.last_received,
                                         deliver_message)) {
    ++context_.counters.datagrams_rejected;
  }
  schedule_.schedule_peer(peer, session.connection.get_next_write_time());
}

void Transport::flush_peers(MonotonicTime horizon) {
  if (horizon < schedule_.get_next_time()) {
    return;
  }
  for (Peer* peer : schedule_.take_due_peers(horizon)) {
    flush_peer(*peer, read_monotonic_clock());
  }
  context_.socket.send_batch();
}

void Transport::flush_peer(Peer& peer, MonotonicTime now) {
  if (Session* session = peer.session.get()) {
    // After a stall of this process, the acknowledgements are still in its socket.
    const Origin queue =
        context_.socket.select_queue(is_node(peer.id) ? Origin::kNode : Origin::kClient);
    session->connection.write_packets(
        now, packet_,
        [&](ByteView packet) {
          session->last_sent = now;
          send_packet(*session, packet);
        },
        read_until_[static_cast<std::size_t>(queue)]);
    schedule_.schedule_peer(peer, session->connection.get_next_write_time());
    peers_.renew_keys_if_due(peer, now);
  } else if (!peer.queue.empty()) {
    peers_.start_handshake(peer, now);
    peer.queue.drop_expired(now);
    schedule_.schedule_peer(peer, now + kDisconnectedInterval);
  }
}

void Transport::send_packet(const Session& session, ByteView packet) {
  const SessionKeys& keys = *session.keys.current;
  const Envelope envelope = context_.make_envelope(DatagramType::kData, keys.id);
  const std::span<char> datagram = context_.socket.reserve_datagram();
  if (const std::size_t size = keys.cipher->encrypt_record(envelope, packet, datagram)) {
    const std::size_t padding_bytes =
        session.connection.get_path_mtu().get_padded_bytes(packet.size()) - packet.size();
    std::ranges::fill(datagram.subspan(size, padding_bytes), '\0');
    context_.socket.commit_datagram(session.address, size + padding_bytes,
                                    session.connection.get_max_run_bytes());
  }
}

MonotonicTime Transport::get_next_time() const {
  MonotonicTime time = schedule_.get_next_time();
  for (const DelayQueue& queue : delay_queues_) {
    time = std::min(time, queue.get_next_time());
  }
  return time;
}

}  // namespace firmdb::net
