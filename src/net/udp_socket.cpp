#include "net/udp_socket.h"

#include <unistd.h>

#include "net/clocks.h"

namespace firmdb::net {
namespace {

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

}  // namespace

UdpSocket::UdpSocket(const std::optional<Address>& address, EndpointCounters& counters)
    : address_(select_bind_address(address)),
      socket_(::socket(address_.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
              "create a UDP socket"),
      counters_(counters),
      input_(std::make_unique_for_overwrite<char[]>(kBatchSize * kMaxDatagramBytes)),
      output_(socket_.get()) {
  const auto set_option = [&](int level, int name, int value) {
    check_system_call(::setsockopt(socket_.get(), level, name, &value, sizeof value) == 0,
                      "configure a UDP socket");
  };
  set_option(SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  set_option(SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  set_option(SOL_SOCKET, SO_TIMESTAMP, 1);
  set_option(SOL_SOCKET, SO_RXQ_OVFL, 1);
  if (address_.get_family() == AF_INET6) {
    set_option(SOL_IPV6, IPV6_V6ONLY, 0);
  }
  const std::string operation = "listen on " + to_string(address_);
  socklen_t size = address_.size();
  check_system_call(
      ::bind(socket_.get(), address_.data(), size) == 0 &&
          ::getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address_.storage), &size) == 0,
      operation);
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    prepare_receive_slot(index);
  }
}

void UdpSocket::prepare_receive_slot(std::size_t index) {
  Slot& slot = slots_[index];
  slot.vector = {&input_[index * kMaxDatagramBytes], kMaxDatagramBytes};
  headers_[index].msg_hdr = {.msg_name = &slot.address.storage,
                             .msg_namelen = sizeof slot.address.storage,
                             .msg_iov = &slot.vector,
                             .msg_iovlen = 1,
                             .msg_control = slot.control.data(),
                             .msg_controllen = slot.control.size()};
}

std::span<const ReceivedDatagram> UdpSocket::receive_batch() {
  const int result = ::recvmmsg(socket_.get(), headers_.data(), kBatchSize, 0, nullptr);
  if (result <= 0) {
    return {};
  }
  // In this order, a pause between the two readings cannot make a datagram look older.
  const WallTime wall_now = read_wall_clock();
  const MonotonicTime now = read_monotonic_clock();
  const auto count = static_cast<std::size_t>(result);
  for (std::size_t index = 0; index < count; ++index) {
    auto& [header, byte_count] = headers_[index];
    const Duration age = wall_now - read_control_messages(header).value_or(wall_now);
    received_[index] = {
        slots_[index].address,
        {&input_[index * kMaxDatagramBytes], (header.msg_flags & MSG_TRUNC) != 0 ? 0 : byte_count},
        // Any other age is a step of the wall clock.
        age > Duration::zero() && age < kMaxTimeout ? now - age : now};
    counters_.bytes_received += byte_count;
    prepare_receive_slot(index);
  }
  counters_.datagrams_received += count;
  return std::span(received_).first(count);
}

std::optional<WallTime> UdpSocket::read_control_messages(msghdr& header) {
  std::optional<WallTime> timestamp;
  for (cmsghdr* message = CMSG_FIRSTHDR(&header); message != nullptr;
       message = CMSG_NXTHDR(&header, message)) {
    if (message->cmsg_type == SCM_TIMESTAMP) {
      timeval time{};
      std::memcpy(&time, CMSG_DATA(message), sizeof time);
      timestamp = WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec));
    } else if (message->cmsg_type == SO_RXQ_OVFL) {
      std::uint32_t drop_count = 0;
      std::memcpy(&drop_count, CMSG_DATA(message), sizeof drop_count);
      counters_.datagrams_dropped_by_kernel = drop_count;
    }
  }
  return timestamp;
}

void UdpSocket::commit_datagram(const SocketAddress& destination, std::size_t byte_count,
                                std::size_t max_run_bytes) {
  output_.commit_datagram(destination, byte_count, max_run_bytes);
  ++counters_.datagrams_sent;
  counters_.bytes_sent += byte_count;
}

void UdpSocket::send_datagram(const SocketAddress& destination, const Envelope& envelope,
                              ByteView body) const {
  const Bytes datagram = Bytes(get_bytes(envelope)).append(body);
  ::sendto(socket_.get(), datagram.data(), datagram.size(), 0, destination.data(),
           destination.size());
}

std::size_t UdpSocket::get_receive_buffer_bytes() const {
  int byte_count = 0;
  socklen_t size = sizeof byte_count;
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &byte_count, &size);
  return byte_count;
}

}  // namespace firmdb::net
