// Holds received datagrams until their emulated arrival time. Holding them at the receiver lets
// them arrive even if the sender is paused or killed. No I/O; not thread-safe.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <random>

#include "net/udp_socket.h"

namespace firmdb::net {

class DelayQueue {
 public:
  DelayQueue(LinkEmulation& emulation, SiteId location, std::uint64_t seed)
      : emulation_(emulation), location_(location), random_(seed) {}

  /// Copies `datagram`, which was sent from location `from`. Returns false if it is lost.
  bool push_datagram(const ReceivedDatagram& datagram, SiteId from);
  /// The result is valid until the next call. Datagrams from one address keep their order.
  std::optional<ReceivedDatagram> pop_due_datagram(MonotonicTime now);

  [[nodiscard]] MonotonicTime get_next_time() const {
    return datagrams_.empty() ? kNever : datagrams_.begin()->first;
  }

 private:
  struct HeldDatagram {
    SocketAddress source;
    Bytes bytes;
  };

  struct Flow {
    MonotonicTime last_arrival;
    std::size_t datagram_count = 0;
  };

  LinkEmulation& emulation_;
  SiteId location_;
  std::mt19937_64 random_;
  absl::btree_multimap<MonotonicTime, HeldDatagram> datagrams_;
  absl::flat_hash_map<SocketAddress, Flow> flows_;
  std::size_t byte_count_ = 0;
  Bytes released_bytes_;
};

}  // namespace firmdb::net
