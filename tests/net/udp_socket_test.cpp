#include "net/udp_socket.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>

#include <random>
#include <set>
#include <thread>

#include "base/cpu_affinity.h"
#include "net/clocks.h"
#include "net/load_monitor.h"

namespace firmdb::net {
namespace {

using namespace std::chrono_literals;

void send_all_batches(UdpSocket& socket) {
  socket.send_batch();
  while (socket.get_next_send_time() != kNever) {
    socket.send_batch();
  }
}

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
    send_all_batches(socket);
    while (!expected.empty()) {
      pollfd request{socket.get_descriptors().front(), POLLIN, 0};
      ASSERT_EQ(::poll(&request, 1, 60'000), 1);
      for (const ReceivedDatagram& datagram : socket.receive_batch()) {
        ASSERT_TRUE(expected.extract(Bytes(datagram.bytes)));
      }
    }
  }
}

TEST(UdpSocketTest, SealsEachRecordOnceWithItsOwnKeyOnEitherThread) {
  constexpr std::size_t kRecordCount = 40;
  const KeyUsage max_usage = TransportOptions().max_key_usage;
  const std::array<RecordSecret, 2> secrets{{{.key = {1}}, {.key = {2}}}};
  std::array<RecordCipher, 2> ciphers{
      {{secrets[0], secrets[0], max_usage}, {secrets[1], secrets[1], max_usage}}};
  const Bytes plaintext(1000, 'p');
  std::array<char, kMaxDatagramBytes> buffer{};
  EndpointCounters counters;
  UdpSocket socket(Address{"127.0.0.1", 0}, counters);
  for (int round = 0; round < 200; ++round) {
    socket.set_offloaded(round % 8 != 0);
    for (std::size_t index = 0; index < kRecordCount; ++index) {
      const auto location = static_cast<SiteId>(index / 3 % 2);
      RecordCipher& cipher = ciphers.at(location);
      socket.commit_datagram(
          socket.get_address(),
          cipher.write_record({.location = location}, plaintext, socket.reserve_datagram()),
          SIZE_MAX, cipher.get_send_key());
    }
    send_all_batches(socket);
    for (std::size_t count = 0; count < kRecordCount;) {
      pollfd request{socket.get_descriptors().front(), POLLIN, 0};
      ASSERT_EQ(::poll(&request, 1, 60'000), 1);
      for (const ReceivedDatagram& datagram : socket.receive_batch()) {
        RecordCipher& cipher = ciphers.at(parse_envelope(datagram.bytes).value().location);
        ASSERT_EQ(cipher.decrypt_record(datagram.bytes, buffer).plaintext, plaintext);
        ++count;
      }
    }
  }
}

/// Returns the first byte of each of the next `count` datagrams.
Bytes receive_first_bytes(UdpSocket& socket, std::size_t count) {
  Bytes bytes;
  pollfd request{socket.get_descriptors().front(), POLLIN, 0};
  while (bytes.size() < count && ::poll(&request, 1, 60'000) == 1) {
    for (const ReceivedDatagram& datagram : socket.receive_batch()) {
      bytes += datagram.bytes.front();
    }
  }
  return bytes;
}

TEST(SendBatchTest, TheOwnerSendsExactlyTheRunsThatTheHelperHasNotClaimed) {
  EndpointCounters counters;
  UdpSocket receiver(Address{"127.0.0.1", 0}, counters);
  const SocketGroup sockets(Address{"127.0.0.1", 0}, ReceiveQueues::kShared);
  SendBatch batch;
  const Bytes expected = "abcd";
  for (std::size_t claimed_count = 0; claimed_count <= expected.size(); ++claimed_count) {
    for (const char byte : expected) {
      batch.get_free_space().front() = byte;
      batch.add_datagram(receiver.get_address(), 1, 1);
    }
    EXPECT_FALSE(batch.send_offered_run(sockets));
    batch.offer_runs();
    for (std::size_t count = 0; count < claimed_count; ++count) {
      EXPECT_TRUE(batch.send_offered_run(sockets));
    }
    EXPECT_EQ(batch.has_offered_runs(), claimed_count < expected.size());
    batch.withdraw_offer();
    EXPECT_FALSE(batch.send_offered_run(sockets));
    batch.send_datagrams(sockets);
    EXPECT_EQ(receive_first_bytes(receiver, expected.size()), expected);
    ASSERT_TRUE(batch.try_clear());
  }
}

// The helper inherits the caller's single CPU, and so runs only while the caller sleeps.
TEST(UdpSocketTest, SendsOverdueBatchesWhileTheSendThreadHasNoCpu) {
  std::thread([] {
    ASSERT_TRUE(set_allowed_cpus({::sched_getcpu()}));
    EndpointCounters counters;
    UdpSocket socket(Address{"127.0.0.1", 0}, counters);
    socket.set_offloaded(true);
    for (int offered_count = 0; offered_count < 20;) {
      socket.send_batch();
      std::this_thread::sleep_for(100us);
      socket.reserve_datagram().front() = 'x';
      socket.commit_datagram(socket.get_address(), 1);
      socket.send_batch();
      if (const MonotonicTime due_time = socket.get_next_send_time(); due_time != kNever) {
        ++offered_count;
        while (read_monotonic_clock() < due_time) {
        }
        socket.send_batch();
        ASSERT_EQ(socket.get_next_send_time(), kNever);
      }
      ASSERT_EQ(receive_first_bytes(socket, 1), "x");
    }
  }).join();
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
