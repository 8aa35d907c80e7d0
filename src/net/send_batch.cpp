#include "net/send_batch.h"

#include <netinet/udp.h>

#include <utility>

namespace firmdb::net {

void SendBatch::add_datagram(const SocketAddress& destination, std::size_t byte_count,
                             std::size_t max_run_bytes,
                             const std::shared_ptr<const RecordKey>& key) {
  Run* const last = empty() ? nullptr : &runs_[run_count_ - 1];
  if (last != nullptr && last->segment_count < kMaxSegmentCount &&
      byte_count <= last->segment_bytes && last->bytes.iov_len + byte_count <= max_run_bytes &&
      last->bytes.iov_len == last->segment_count * last->segment_bytes &&
      last->destination == destination && last->key == key) {
    last->bytes.iov_len += byte_count;
    ++last->segment_count;
  } else {
    runs_[run_count_++] = {destination,
                           {&buffer_[byte_count_], byte_count},
                           static_cast<std::uint16_t>(byte_count),
                           1,
                           key};
    ++unsent_count_;
  }
  byte_count_ += byte_count;
}

void SendBatch::send_datagrams(const SocketGroup& sockets) {
  send_runs(std::span(runs_).first(run_count_).last(std::exchange(unsent_count_, 0)), sockets);
}

void SendBatch::offer_runs() { offer_ += kOneRun * std::exchange(unsent_count_, 0); }

void SendBatch::withdraw_offer() { unsent_count_ += offer_.fetch_and(kSendingBit) / kOneRun; }

bool SendBatch::send_offered_run(const SocketGroup& sockets) {
  std::size_t offer = offer_;
  if (offer == 0 || !offer_.compare_exchange_strong(offer, offer - kOneRun + kSendingBit)) {
    return false;
  }
  send_runs({&runs_[run_count_ - (offer / kOneRun)], 1}, sockets);
  offer_ -= kSendingBit;
  return true;
}

bool SendBatch::try_clear() {
  if (offer_ != 0) {
    return false;
  }
  for (Run& run : std::span(runs_).first(run_count_)) {
    run.key.reset();
  }
  run_count_ = byte_count_ = 0;
  return true;
}

void SendBatch::send_runs(std::span<Run> runs, const SocketGroup& sockets) {
  std::array<mmsghdr, kMaxRunCount> headers;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    runs[index].seal_records();
    headers[index] = {runs[index].make_header()};
  }
  for (std::size_t index = 0; index < runs.size();) {
    const int result = sockets.send_messages(std::span(headers).first(runs.size()).subspan(index));
    if (result < 0) {
      runs[index].send_separately(sockets);
    }
    // An error refers to the first run, and must not hold back those for other peers.
    index += std::max(result, 1);
  }
}

void SendBatch::Run::seal_records() const {
  for (std::size_t offset = 0; key && offset < bytes.iov_len; offset += segment_bytes) {
    key->seal_record(static_cast<char*>(bytes.iov_base) + offset);
  }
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
