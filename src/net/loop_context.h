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
        dtls(options.credentials, options.transport.wire_versions),
        socket(options.node ? std::optional(options.listen_address) : std::nullopt, counters,
               options.node ? ReceiveQueues::kByOrigin : ReceiveQueues::kShared) {}

  [[nodiscard]] Envelope make_envelope(DatagramType type, SessionId session) const {
    return {.type = type,
            .origin = options.node ? Origin::kNode : Origin::kClient,
            .location = options.location,
            .session = session};
  }

  /// Sends at once. Any thread.
  void send_datagram(const SocketAddress& destination, DatagramType type, SessionId session,
                     ByteView body) const {
    socket.send_datagram(destination, make_envelope(type, session), body);
  }

  Instant refresh_now() {
    tick_at_refresh = read_clock_tick();
    messages_since_refresh = 0;
    return now = clocks.read_instant();
  }

  /// Reading the clocks costs more than delivering a message, so a few messages of a datagram share
  /// a reading. A change of the much cheaper tick reveals a pause of the process between them.
  Instant get_message_instant() {
    constexpr int kMaxSharingCount = 16;
    return ++messages_since_refresh > kMaxSharingCount || read_clock_tick() != tick_at_refresh
               ? refresh_now()
               : now;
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
  std::chrono::nanoseconds tick_at_refresh{};
  int messages_since_refresh = 0;
  /// See Network::get_receive_delay().
  Duration receive_delay{};
  /// Set during an iteration.
  Actor* actor = nullptr;
  std::function<void(std::string_view)> error_handler;
  MonotonicTime next_error_time;
  /// See Endpoint::set_refusal_handlers().
  std::function<Bytes(NodeId)> encode_refusal_notice;
  std::function<void(NodeId, ByteView, Instant)> handle_refusal_notice;
};

}  // namespace firmdb::net
