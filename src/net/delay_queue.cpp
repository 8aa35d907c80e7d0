#include "net/delay_queue.h"

namespace firmdb::net {
namespace {

constexpr std::size_t kMaxHeldBytes = std::size_t{64} << 20U;
constexpr std::size_t kMaxHeldCount = 100'000;

}  // namespace

bool DelayQueue::push_datagram(const ReceivedDatagram& datagram, SiteId from) {
  std::uniform_real_distribution<double> uniform;
  const std::optional<MonotonicTime> arrival =
      emulation_.transmit_datagram(from, location_, datagram.bytes.size(), datagram.arrived_at,
                                   {uniform(random_), uniform(random_)});
  if (!arrival || byte_count_ >= kMaxHeldBytes || datagrams_.size() >= kMaxHeldCount) {
    return false;
  }
  Flow& flow = flows_[datagram.source];
  flow.last_arrival = std::max(flow.last_arrival, *arrival);
  ++flow.datagram_count;
  byte_count_ += datagram.bytes.size();
  datagrams_.emplace(flow.last_arrival, HeldDatagram{datagram.source, Bytes(datagram.bytes)});
  return true;
}

std::optional<ReceivedDatagram> DelayQueue::pop_due_datagram(MonotonicTime now) {
  const MonotonicTime arrival = get_next_time();
  if (arrival > now) {
    return std::nullopt;
  }
  HeldDatagram held = std::move(datagrams_.begin()->second);
  datagrams_.erase(datagrams_.begin());
  if (const auto flow = flows_.find(held.source); --flow->second.datagram_count == 0) {
    flows_.erase(flow);
  }
  byte_count_ -= held.bytes.size();
  released_bytes_ = std::move(held.bytes);
  return ReceivedDatagram{held.source, released_bytes_, arrival};
}

}  // namespace firmdb::net
