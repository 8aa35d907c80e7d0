#include "net/udp_socket.h"

#include "net/clocks.h"

namespace firmdb::net {

UdpSocket::UdpSocket(const std::optional<Address>& address, EndpointCounters& counters,
                     ReceiveQueues queues)
    : sockets_(address, queues),
      counters_(counters),
      input_(std::make_unique_for_overwrite<char[]>(kBatchSize * kMaxDatagramBytes)),
      output_(sockets_) {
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

std::span<const ReceivedDatagram> UdpSocket::receive_batch(Origin origin) {
  const int socket = sockets_.get_receive_descriptor(origin);
  const int result = socket < 0 ? 0 : ::recvmmsg(socket, headers_.data(), kBatchSize, 0, nullptr);
  if (result <= 0) {
    return {};
  }
  // In this order, a pause between the two readings cannot make a datagram look older.
  const WallTime wall_now = read_wall_clock();
  const MonotonicTime now = read_monotonic_clock();
  const auto count = static_cast<std::size_t>(result);
  for (std::size_t index = 0; index < count; ++index) {
    auto& [header, byte_count] = headers_[index];
    const Duration age = wall_now - read_control_messages(header, origin).value_or(wall_now);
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

std::optional<WallTime> UdpSocket::read_control_messages(msghdr& header, Origin origin) {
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
      counters_.datagrams_dropped_by_kernel +=
          drop_count - std::exchange(drop_counts_[static_cast<std::size_t>(origin)], drop_count);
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

void UdpSocket::send_batch() {
  output_.submit_batch();
  counters_.send_errors = sockets_.get_send_error_count();
  counters_.send_buffer_overflows = sockets_.get_full_buffer_count();
}

void UdpSocket::send_datagram(const SocketAddress& destination, const Envelope& envelope,
                              ByteView body) const {
  Bytes datagram = Bytes(get_bytes(envelope)).append(body);
  sockets_.send_datagram(destination, {datagram.data(), datagram.size()});
}

}  // namespace firmdb::net
