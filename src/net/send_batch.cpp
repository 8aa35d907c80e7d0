#include "net/send_batch.h"

#include <netinet/udp.h>

namespace firmdb::net {

void SendBatch::add_datagram(const SocketAddress& destination, std::size_t byte_count,
                             std::size_t max_run_bytes) {
  Run* const last = empty() ? nullptr : &runs_[run_count_ - 1];
  if (last != nullptr && last->segment_count < kMaxSegmentCount &&
      byte_count <= last->segment_bytes && last->bytes.iov_len + byte_count <= max_run_bytes &&
      last->bytes.iov_len == last->segment_count * last->segment_bytes &&
      last->destination == destination) {
    last->bytes.iov_len += byte_count;
    ++last->segment_count;
  } else {
    runs_[run_count_++] = {destination,
                           {&buffer_[byte_count_], byte_count},
                           static_cast<std::uint16_t>(byte_count),
                           1};
  }
  byte_count_ += byte_count;
}

void SendBatch::send_datagrams(const SocketGroup& sockets) {
  std::array<mmsghdr, kMaxRunCount> headers;
  for (std::size_t index = 0; index < run_count_; ++index) {
    headers[index] = {runs_[index].make_header()};
  }
  for (std::size_t index = 0; index < run_count_;) {
    const int result = sockets.send_messages(std::span(headers).subspan(index, run_count_ - index));
    if (result < 0) {
      runs_[index].send_separately(sockets);
    }
    // An error refers to the first run, and must not hold back those for other peers.
    index += std::max(result, 1);
  }
  run_count_ = 0;
  byte_count_ = 0;
}

// The kernel refuses a whole run if its segments exceed the interface's MTU, or if the route cannot
// segment, as one through IPsec. Neither says anything about other routes.
void SendBatch::Run::send_separately(const SocketGroup& sockets) const {
  for (std::size_t offset = 0; offset < bytes.iov_len; offset += segment_bytes) {
    sockets.send_datagram(destination,
                          {static_cast<char*>(bytes.iov_base) + offset,
                           std::min<std::size_t>(segment_bytes, bytes.iov_len - offset)});
  }
}

msghdr SendBatch::Run::make_header() {
  msghdr header{.msg_name = &destination.storage,
                .msg_namelen = destination.size(),
                .msg_iov = &bytes,
                .msg_iovlen = 1};
  if (segment_count > 1) {
    header.msg_control = control.data();
    header.msg_controllen = control.size();
    cmsghdr* const message = CMSG_FIRSTHDR(&header);
    message->cmsg_len = CMSG_LEN(sizeof segment_bytes);
    message->cmsg_level = SOL_UDP;
    message->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(message), &segment_bytes, sizeof segment_bytes);
  }
  return header;
}

}  // namespace firmdb::net
