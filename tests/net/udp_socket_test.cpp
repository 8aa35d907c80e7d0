#include "net/udp_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <random>
#include <set>

#include "net/load_monitor.h"

namespace firmdb::net {
namespace {

using namespace std::chrono_literals;

TEST(UdpSocketTest, KeepsDatagramBoundariesWithSegmentationAndTheSendThread) {
  EndpointCounters counters;
  UdpSocket socket(Address{"127.0.0.1", 0}, counters);
  std::mt19937 random;
  for (int round = 0; round < 200; ++round) {
    std::multiset<Bytes> expected;
    for (int index = 0; index < 40; ++index) {
      const Bytes datagram(random() % 4 == 0 ? 1 + random() % 1400 : 1400,
                           static_cast<char>(random()));
      socket.set_offloaded(random() % 4 != 0);
      std::ranges::copy(datagram, socket.reserve_datagram().begin());
      socket.commit_datagram(socket.get_address(), datagram.size());
      expected.insert(datagram);
      if (index % (1 + round % 10) == 0) {
        socket.send_batch();
      }
    }
    socket.send_batch();
    while (!expected.empty()) {
      pollfd request{socket.get_descriptors().front(), POLLIN, 0};
      ASSERT_EQ(::poll(&request, 1, 60'000), 1);
      for (const ReceivedDatagram& datagram : socket.receive_batch()) {
        ASSERT_TRUE(expected.extract(Bytes(datagram.bytes)));
      }
    }
  }
}

TEST(LoadMonitorTest, HasHysteresis) {
  MonotonicTime now;
  LoadMonitor monitor(now);
  for (const auto& [blocked_time, is_busy] :
       {std::pair(2ms, false), {0ms, true}, {2ms, true}, {4ms, false}}) {
    monitor.add_blocked_time(blocked_time);
    now += 10ms;
    EXPECT_EQ(monitor.update_state(now), is_busy);
  }
}

}  // namespace
}  // namespace firmdb::net
