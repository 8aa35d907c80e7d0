#include "connect_c37118/receive_buffer.h"

#include <sys/socket.h>

#include "net/clocks.h"

namespace firmdb::connect::c37118 {

void ReceiveBuffer::enable_timestamps(int descriptor) {
  const int is_enabled = 1;
  ::setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMP, &is_enabled, sizeof is_enabled);
}

std::optional<ReceivedBytes> ReceiveBuffer::read_socket(int descriptor) {
  ReceivedBytes received;
  iovec buffer{bytes_.data(), bytes_.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
  msghdr message{.msg_name = received.sender.data(),
                 .msg_namelen = static_cast<socklen_t>(received.sender.capacity()),
                 .msg_iov = &buffer,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t byte_count = ::recvmsg(descriptor, &message, MSG_DONTWAIT);
  if (byte_count < 0) {
    if (errno == EAGAIN || errno == EINTR) {
      return std::nullopt;
    }
    throw boost::system::system_error(errno, boost::system::system_category());
  }
  received.bytes = {bytes_.data(), static_cast<std::size_t>(byte_count)};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    timeval time{};
    std::memcpy(&time, CMSG_DATA(header), sizeof time);
    received.arrived_at = WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec));
  } else {
    received.arrived_at = net::read_wall_clock();
  }
  return received;
}

}  // namespace firmdb::connect::c37118
