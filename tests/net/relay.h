// A UDP relay on loopback that injects faults.
#pragma once

#include <functional>

#include "net/udp_socket.h"

namespace firmdb::net {

/// Forwards datagrams between one client and one node.
class Relay {
 public:
  explicit Relay(const Address& node)
      : node_(resolve_address(node, AF_INET, Lookup::kNumericOnly).addresses.at(0)) {}

  /// From now on, forwards only data: each datagram twice, after a reset and corrupt copies.
  void start_corrupting() { is_corrupting_ = true; }
  /// From now on, follows each handshake request with a copy of all requests so far.
  void start_repeating() { is_repeating_ = true; }
  /// From now on, precedes each record for the node with a copy that has a wrong tag.
  void start_forging() { is_forging_ = true; }
  /// From now on, precedes each handshake response with a refusal that has a wrong tag.
  void start_forging_refusals() { is_forging_refusals_ = true; }
  /// From now on, drops the datagrams for which `filter` returns true.
  void set_drop_filter(std::function<bool(DatagramType)> filter) {
    drop_filter_ = std::move(filter);
  }
  [[nodiscard]] std::uint16_t get_port() const { return socket_.get_address().get_port(); }

  void forward_datagrams() {
    for (const ReceivedDatagram& datagram : socket_.receive_batch()) {
      if (datagram.source != node_) {
        client_ = datagram.source;
      }
      const SocketAddress& destination = datagram.source == node_ ? client_ : node_;
      const Envelope envelope = parse_envelope(datagram.bytes).value();
      if (drop_filter_ && drop_filter_(envelope.type)) {
        continue;
      }
      if (is_forging_ && envelope.type == DatagramType::kData && destination == node_) {
        Bytes forged(datagram.bytes);
        forged.back() ^= 1;
        send_bytes(destination, forged);
      }
      if (is_forging_refusals_ && envelope.type == DatagramType::kHandshakeResponse) {
        socket_.send_datagram(destination,
                              {.type = DatagramType::kRefusal,
                               .origin = envelope.origin,
                               .session = envelope.session},
                              Bytes(kRecordOverheadBytes, '\0'));
      }
      if (!is_corrupting_) {
        send_bytes(destination, datagram.bytes);
        if (is_repeating_ && envelope.type == DatagramType::kHandshakeRequest) {
          requests_.emplace_back(datagram.bytes);
          for (const Bytes& request : requests_) {
            send_bytes(destination, request);
          }
        }
      } else if (envelope.type == DatagramType::kData) {
        socket_.send_datagram(destination,
                              {.type = DatagramType::kReset, .session = envelope.session}, {});
        send_corruptions(destination, datagram.bytes);
        send_bytes(destination, datagram.bytes);
        send_bytes(destination, datagram.bytes);
      }
    }
  }

 private:
  void send_corruptions(const SocketAddress& destination, ByteView bytes) {
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      Bytes corrupt(bytes);
      corrupt[index] ^= 1;
      send_bytes(destination, corrupt);
      send_bytes(destination, bytes.substr(0, index));
    }
  }

  void send_bytes(const SocketAddress& destination, ByteView bytes) {
    std::ranges::copy(bytes, socket_.reserve_datagram().begin());
    socket_.commit_datagram(destination, bytes.size());
    socket_.send_batch();
  }

  EndpointCounters counters_;
  UdpSocket socket_{Address{"127.0.0.1", 0}, counters_};
  SocketAddress node_;
  SocketAddress client_;
  bool is_corrupting_ = false;
  bool is_repeating_ = false;
  bool is_forging_ = false;
  bool is_forging_refusals_ = false;
  std::function<bool(DatagramType)> drop_filter_;
  std::vector<Bytes> requests_;
};

}  // namespace firmdb::net
