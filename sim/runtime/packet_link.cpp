#include "sim/runtime/packet_link.h"

#include <cmath>

#include "base/assert.h"

namespace firmdb::sim {
namespace {

constexpr net::ConnectionOptions kConnectionOptions{.max_packet_bytes = 1351,
                                                    .receive_window_bytes = 256 << 10};
/// An upper bound on IP, UDP and the record's header and tag.
constexpr std::size_t kHeaderBytes = 77;
constexpr Duration kMaxQueueDelay = 128ms;
/// After an idle period, the bytes of this much time pass at once.
constexpr Duration kBucketTime = 64ms;
/// How often a paused process is checked for having resumed.
constexpr Duration kPauseCheckInterval = 1ms;

}  // namespace

PacketLink::PacketLink(World& world, Process& process, Options options)
    : world_(world),
      process_(process),
      options_(std::move(options)),
      queue_(4 * kMaxMessageBytes, kConnectionOptions.max_packet_bytes, counters_),
      connection_(kConnectionOptions, queue_, counters_, get_time()) {}

MonotonicTime PacketLink::get_time() const {
  return MonotonicTime(world_.scheduler.get_time().time_since_epoch());
}

void PacketLink::connect_peer(const std::shared_ptr<PacketLink>& peer) {
  peer_ = peer;
  connection_.request_ack();
  schedule_write(get_time());
}

void PacketLink::send_message(ByteView message, const SendOptions& options) {
  queue_.push_message(message, options, get_time());
  schedule_write(get_time() + (options.is_urgent ? Duration() : world_.links.get_options().linger));
}

void PacketLink::schedule_write(MonotonicTime time) {
  time = std::max(time, get_time());
  if (time >= write_time_) {
    return;
  }
  write_time_ = time;
  world_.scheduler.schedule_after(time - get_time(), [weak_link = weak_from_this(), time] {
    if (const auto link = weak_link.lock(); link && link->write_time_ == time) {
      link->write_packets();
    }
  });
}

void PacketLink::write_packets() {
  write_time_ = net::kNever;
  if (!process_.is_running()) {
    schedule_write(get_time() + kPauseCheckInterval);
    return;
  }
  connection_.write_packets(get_time(), scratch_,
                            [&](ByteView packet) { transmit_packet(packet); });
  schedule_write(connection_.get_next_write_time());
}

void PacketLink::transmit_packet(ByteView packet) {
  const MonotonicTime now = get_time();
  const auto transmission = world_.links.draw_transmission(options_.host, options_.remote_host);
  const SiteId from = options_.host.location;
  const SiteId to = options_.remote_host.location;
  MonotonicTime& idle_time = from != to ? world_.links.get_idle_time(from, to) : idle_time_;
  if (!transmission || idle_time > now + kMaxQueueDelay) {
    return;
  }
  const auto bit_count = static_cast<double>(8 * (packet.size() + kHeaderBytes));
  idle_time = std::max(idle_time, now - kBucketTime) +
              Duration(std::llround(bit_count / options_.bandwidth_mbps));
  auto arrive = [weak_link = weak_from_this(), weak_peer = peer_, bytes = Bytes(packet)] {
    if (const auto peer = weak_peer.lock()) {
      peer->receive_packet(bytes, peer->get_time());
    } else if (const auto link = weak_link.lock();
               link && link->options_.remote_process->is_running()) {
      link->options_.handle_reset();
    }
  };
  world_.scheduler.schedule_after(std::max(idle_time - now, Duration()) + transmission->delay,
                                  std::move(arrive));
}

void PacketLink::receive_packet(const Bytes& packet, MonotonicTime arrived_at) {
  if (!process_.is_running()) {
    world_.scheduler.schedule_after(kPauseCheckInterval,
                                    [weak_link = weak_from_this(), packet, arrived_at] {
                                      if (const auto link = weak_link.lock()) {
                                        link->receive_packet(packet, arrived_at);
                                      }
                                    });
    return;
  }
  const bool is_valid =
      connection_.receive_packet(packet, arrived_at, get_time(), options_.deliver_message);
  FIRMDB_ASSERT(is_valid);
  schedule_write(connection_.get_next_write_time());
}

}  // namespace firmdb::sim
