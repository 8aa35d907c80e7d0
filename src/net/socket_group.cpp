#include "net/socket_group.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace firmdb::net {
namespace {

constexpr std::string_view kCreateOperation = "create a UDP socket";

SocketAddress select_bind_address(const std::optional<Address>& address) {
  if (address) {
    const Resolution resolution = resolve_address(*address, AF_UNSPEC, Lookup::kBlocking);
    if (resolution.addresses.empty()) {
      throw std::runtime_error(resolution.error);
    }
    return resolution.addresses.front();
  }
  const int ipv6_socket = ::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (ipv6_socket < 0) {
    return {{.sin6_family = AF_INET}};
  }
  ::close(ipv6_socket);
  return {{.sin6_family = AF_INET6}};
}

void set_option(int socket, int level, int name, int value) {
  check_system_call(::setsockopt(socket, level, name, &value, sizeof value) == 0,
                    "configure a UDP socket");
}

}  // namespace

SocketGroup::SocketGroup(const std::optional<Address>& address, ReceiveQueues queues)
    : address_(select_bind_address(address)),
      client_socket_(create_socket(), kCreateOperation),
      send_descriptor_(client_socket_.get()) {
  configure_socket(client_socket_.get(), kSocketBufferBytes);
  // A socket that has a program cannot join another group, so bind() fails for a port in use.
  const bool has_selector = attach_selector(queues);
  if (!has_selector) {
    set_option(client_socket_.get(), SOL_SOCKET, SO_REUSEPORT, 0);
  }
  bind_socket(client_socket_.get());
  socklen_t size = address_.size();
  check_system_call(::getsockname(client_socket_.get(),
                                  reinterpret_cast<sockaddr*>(&address_.storage), &size) == 0,
                    "read the address of a UDP socket");
  if (has_selector && queues == ReceiveQueues::kByOrigin) {
    node_socket_.emplace(create_socket(), kCreateOperation);
    configure_socket(node_socket_->get(), kSocketBufferBytes);
    bind_socket(node_socket_->get());
  }
}

int SocketGroup::create_socket() const {
  return ::socket(address_.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

void SocketGroup::configure_socket(int socket, int send_buffer_bytes) const {
  set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(socket, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  set_option(socket, SOL_SOCKET, SO_SNDBUF, send_buffer_bytes);
  set_option(socket, SOL_SOCKET, SO_TIMESTAMP, 1);
  set_option(socket, SOL_SOCKET, SO_RXQ_OVFL, 1);
  // RFC 8899, section 3: a probe is never fragmented, and ignores the MTU that ICMP has reported.
  // The IPv4 option also governs an IPv6 socket's datagrams to mapped addresses.
  set_option(socket, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (address_.get_family() == AF_INET6) {
    set_option(socket, SOL_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
    set_option(socket, SOL_IPV6, IPV6_DONTFRAG, 1);
    set_option(socket, SOL_IPV6, IPV6_V6ONLY, 0);
  }
}

// The program sees the UDP payload and returns the index of a socket. It returns 0 for a payload
// that is too short.
bool SocketGroup::attach_selector(ReceiveQueues queues) const {
  std::array<sock_filter, 3> instructions{{
      {BPF_LD | BPF_B | BPF_ABS, 0, 0, offsetof(Envelope, origin)},
      {BPF_ALU | BPF_AND | BPF_K, 0, 0, queues == ReceiveQueues::kByOrigin ? 1U : 0U},
      {BPF_RET | BPF_A, 0, 0, 0},
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  return ::setsockopt(client_socket_.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                      sizeof program) == 0;
}

void SocketGroup::bind_socket(int socket) const {
  const std::string operation = "listen on " + to_string(address_);
  check_system_call(::bind(socket, address_.data(), address_.size()) == 0, operation);
}

int SocketGroup::send_messages(std::span<mmsghdr> headers) const {
  const int result = ::sendmmsg(send_descriptor_, headers.data(), headers.size(), 0);
  if (result >= 0 || errno != EAGAIN) [[likely]] {
    return result;
  }
  ++full_buffer_count_;
  return replace_send_socket() ? ::sendmmsg(send_descriptor_, headers.data(), headers.size(), 0)
                               : -1;
}

void SocketGroup::send_datagram(SocketAddress destination, iovec bytes) const {
  mmsghdr header{{.msg_name = &destination.storage,
                  .msg_namelen = destination.size(),
                  .msg_iov = &bytes,
                  .msg_iovlen = 1}};
  if (send_messages({&header, 1}) < 0) {
    ++send_error_count_;
  }
}

// The kernel still sends what a closed socket has queued. It bounds those bytes for each neighbor
// (unres_qlen_bytes) and for each interface, as flow control does for each peer.
bool SocketGroup::replace_send_socket() const {
  const std::lock_guard lock(send_socket_mutex_);
  try {
    const Descriptor socket(create_socket(), kCreateOperation);
    configure_socket(socket.get(), get_buffer_bytes(SO_SNDBUF) / 2);
    bind_socket(socket.get());
    // The descriptor's number stays valid, because another thread may be about to use it.
    if (send_socket_) {
      return ::dup3(socket.get(), send_socket_->get(), O_CLOEXEC) >= 0;
    }
    send_socket_.emplace(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0), kCreateOperation);
    send_descriptor_ = send_socket_->get();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

int SocketGroup::get_receive_descriptor(Origin origin) const {
  if (origin == Origin::kClient) {
    return client_socket_.get();
  }
  return node_socket_ ? node_socket_->get() : -1;
}

int SocketGroup::get_buffer_bytes(int option) const {
  int byte_count = 0;
  socklen_t size = sizeof byte_count;
  ::getsockopt(client_socket_.get(), SOL_SOCKET, option, &byte_count, &size);
  return byte_count;
}

}  // namespace firmdb::net
