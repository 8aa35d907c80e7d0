// One end of a session over a link with a rate limit. It runs the real send queue and connection
// in simulated time, and passes their packets through a token bucket whose FIFO queue drops its
// overflow. The sessions between two locations share one.
#pragma once

#include "net/connection.h"
#include "sim/runtime/process.h"
#include "sim/runtime/world.h"

namespace firmdb::sim {

/// Destroying it closes this end of the session.
class PacketLink : public std::enable_shared_from_this<PacketLink> {
 public:
  struct Options {
    Host host;
    Host remote_host;
    const Process* remote_process = nullptr;
    double bandwidth_mbps = 0;
    std::function<void(ByteView)> deliver_message;
    /// Called if the remote process runs without its end of the session.
    std::function<void()> handle_reset;
  };

  PacketLink(World& world, Process& process, Options options);

  void connect_peer(const std::shared_ptr<PacketLink>& peer);
  void send_message(ByteView message, const SendOptions& options);

  [[nodiscard]] const net::Connection& get_connection() const { return connection_; }
  [[nodiscard]] std::size_t get_backlog_bytes() const {
    return queue_.get_byte_count() + connection_.get_in_flight_bytes();
  }

 private:
  [[nodiscard]] MonotonicTime get_time() const;
  void schedule_write(MonotonicTime time);
  void write_packets();
  void transmit_packet(ByteView packet);
  void receive_packet(const Bytes& packet, MonotonicTime arrived_at);

  World& world_;
  Process& process_;
  Options options_;
  std::weak_ptr<PacketLink> peer_;
  net::EndpointCounters counters_;
  net::SendQueue queue_;
  net::Connection connection_;
  ByteWriter scratch_;
  MonotonicTime write_time_ = net::kNever;
  /// As Links::get_idle_time(), for a link within one location.
  MonotonicTime idle_time_;
};

}  // namespace firmdb::sim
