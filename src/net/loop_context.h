// What the components of one Endpoint share. Only the loop thread uses the mutable members.
#pragma once

#include "net/clocks.h"
#include "net/dtls.h"
#include "net/poller.h"
#include "net/udp_socket.h"

namespace firmdb::net {

struct LoopContext {
  explicit LoopContext(EndpointOptions endpoint_options)
      : options(std::move(endpoint_options)),
        clocks{options.emulation, options.node},
        dtls(options.credentials),
        socket(options.node ? std::optional(options.listen_address) : std::nullopt, counters) {}

  /// Sends at once. Any thread.
  void send_datagram(const SocketAddress& destination, DatagramType type, SessionId session,
                     ByteView body) const {
    socket.send_datagram(destination, {kWireVersion, type, options.location, session}, body);
  }

  /// Updates `now`. The process can be paused at any point, so each call reads the monotonic clock.
  /// The wall clock is extrapolated from a reading that is at most 20 us old, which halves the
  /// cost.
  Instant refresh_now() {
    const MonotonicTime monotonic = read_monotonic_clock();
    if (monotonic - last_wall_read_time < Duration(20)) {
      now = {monotonic, now.wall + (monotonic - now.monotonic)};
    } else {
      now = clocks.read_instant();
      last_wall_read_time = now.monotonic;
    }
    return now;
  }

  /// Passes at most one message a second to error_handler.
  void report_error(std::string_view message) {
    if (error_handler && now.monotonic >= next_error_time) {
      next_error_time = now.monotonic + std::chrono::seconds(1);
      error_handler(message);
    }
  }

  const EndpointOptions options;
  const Clocks clocks;
  const DtlsContext dtls;
  EndpointCounters counters;
  UdpSocket socket;
  Poller poller;
  Instant now;
  MonotonicTime last_wall_read_time;
  /// Set during an iteration.
  Actor* actor = nullptr;
  std::function<void(std::string_view)> error_handler;
  MonotonicTime next_error_time;
};

}  // namespace firmdb::net
