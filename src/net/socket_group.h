// The kernel's sockets on one UDP address: journal/sockets.md. Thread-safe.
// The constructor throws std::runtime_error.
#pragma once

#include <sys/socket.h>

#include <atomic>
#include <mutex>
#include <span>

#include "net/descriptor.h"
#include "net/socket_address.h"
#include "net/wire.h"

namespace firmdb::net {

/// The kernel caps it at net.core.rmem_max or wmem_max, then doubles it for its own overhead.
inline constexpr int kSocketBufferBytes = 4 << 20;

enum class ReceiveQueues : std::uint8_t {
  /// Every datagram arrives in the queue of Origin::kClient.
  kShared,
  /// The kernel selects the queue by Envelope::origin, so clients cannot overflow that of nodes.
  kByOrigin,
};

class SocketGroup {
 public:
  /// nullopt binds a free port on all interfaces, for IPv4 and, where available, IPv6.
  SocketGroup(const std::optional<Address>& address, ReceiveQueues queues);

  /// Like sendmmsg(2), except that a full send buffer is replaced by an empty one. The datagrams
  /// for a host that does not answer ARP stay in it for seconds, and must not block other peers.
  int send_messages(std::span<mmsghdr> headers) const;
  /// The same for one datagram. Counts it if the kernel refuses it.
  void send_datagram(SocketAddress destination, iovec bytes) const;

  /// -1 if `origin` has no queue of its own.
  [[nodiscard]] int get_receive_descriptor(Origin origin) const;
  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  /// `option` is SO_RCVBUF or SO_SNDBUF. Includes the kernel's overhead.
  [[nodiscard]] int get_buffer_bytes(int option) const;
  [[nodiscard]] std::uint64_t get_send_error_count() const { return send_error_count_; }
  [[nodiscard]] std::uint64_t get_full_buffer_count() const { return full_buffer_count_; }

 private:
  /// Returns the descriptor of a new, unbound socket, or -1.
  [[nodiscard]] int create_socket() const;
  void configure_socket(int socket, int send_buffer_bytes) const;
  /// Returns false if the kernel lacks SO_ATTACH_REUSEPORT_CBPF. No other socket can join then.
  [[nodiscard]] bool attach_selector(ReceiveQueues queues) const;
  void bind_socket(int socket) const;
  [[nodiscard]] bool replace_send_socket() const;

  SocketAddress address_;
  /// The sockets join the kernel's group in this order, which is that of Origin.
  Descriptor client_socket_;
  std::optional<Descriptor> node_socket_;
  /// Exists once a send buffer has been full. It receives nothing, so closing it loses nothing.
  mutable std::optional<Descriptor> send_socket_;
  mutable std::mutex send_socket_mutex_;
  mutable std::atomic<int> send_descriptor_;
  mutable std::atomic<std::uint64_t> send_error_count_ = 0;
  mutable std::atomic<std::uint64_t> full_buffer_count_ = 0;
};

}  // namespace firmdb::net
