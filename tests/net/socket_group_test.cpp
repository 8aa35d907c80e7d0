// The kernel's behavior that SocketGroup and SendBatch rely on.
#include <fcntl.h>
#include <poll.h>
#include <sched.h>

#include "net/udp_socket.h"
#include "tests/net/endpoint_fixture.h"

namespace firmdb::net {
namespace {

using testing::ElementsAre;

void queue_datagram(UdpSocket& socket, const SocketAddress& destination, std::size_t byte_count) {
  std::ranges::fill(socket.reserve_datagram().first(byte_count), '\0');
  socket.commit_datagram(destination, byte_count);
}

/// Returns the sizes of the next `count` datagrams, or of fewer after a timeout.
std::vector<std::size_t> receive_sizes(UdpSocket& socket, Origin origin, std::size_t count) {
  std::vector<std::size_t> sizes;
  pollfd request{socket.get_descriptors().at(static_cast<std::size_t>(origin)), POLLIN, 0};
  while (sizes.size() < count && ::poll(&request, 1, 20'000) == 1) {
    for (const ReceivedDatagram& datagram : socket.receive_batch(origin)) {
      sizes.push_back(datagram.bytes.size());
    }
  }
  return sizes;
}

TEST(SocketGroupTest, ClientsDoNotOverflowTheQueueOfNodes) {
  EndpointCounters counters;
  UdpSocket node(Address{"127.0.0.1", 0}, counters, ReceiveQueues::kByOrigin);
  const UdpSocket sender(Address{"127.0.0.1", 0}, counters);
  const Bytes body(10'000, 'x');
  for (std::size_t count = 0; count < 2 * node.get_receive_buffer_bytes() / body.size(); ++count) {
    sender.send_datagram(node.get_address(), {.origin = Origin::kClient}, body);
  }
  sender.send_datagram(node.get_address(), {.origin = Origin::kNode}, body + "y");
  EXPECT_THAT(receive_sizes(node, Origin::kNode, 1),
              ElementsAre(sizeof(Envelope) + body.size() + 1));
}

TEST(SocketGroupTest, RefusesThePortOfAnotherGroup) {
  const SocketGroup first(Address{"127.0.0.1", 0}, ReceiveQueues::kByOrigin);
  const Address address{"127.0.0.1", first.get_address().get_port()};
  EXPECT_THAT([&] { SocketGroup(address, ReceiveQueues::kByOrigin); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("already in use")));
}

TEST_F(EndpointTest, DeliversTheMessagesOfNodesBeforeThoseOfClients) {
  TestProcess& node = start_node(kFirstNode);
  TestProcess& other_node = start_node(kSecondNode);
  publish_directory();
  TestProcess& client = start_process(make_client_options(node));
  expect_delivery(client, node, "connected client");
  expect_delivery(other_node, node, "connected node");
  node.messages.clear();
  for (const auto& [sender, message] : {std::pair(&client, "client"), {&other_node, "node"}}) {
    sender->endpoint.send_message(to_peer_id(kFirstNode), message, kReliable);
    sender->endpoint.run_iteration(*sender);
  }
  // A busy kernel may deliver on loopback after the system call has returned.
  std::this_thread::sleep_for(100ms);
  ASSERT_TRUE(run_until([&] { return node.messages.size() == 2; }));
  EXPECT_THAT(node.messages, ElementsAre("node", "client"));
}

/// The test's thread has a network namespace of its own, with the subnet 10.0.0.0/16 in which no
/// other host answers ARP, and a loopback interface with an MTU of 1,300.
class IsolatedSocketTest : public testing::Test {
 protected:
  void SetUp() override {
    if (::unshare(CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    }
    is_isolated_ = true;
    // NOLINTNEXTLINE(concurrency-mt-unsafe, cert-env33-c)
    if (std::system("ip link set lo mtu 1300 up && ip link add lan type veth peer name remote && "
                    "ip address add 10.0.0.1/16 dev lan && ip link set lan up && "
                    "ip link set remote up") != 0) {
      GTEST_SKIP() << "a veth interface needs iproute2 and the kernel's driver";
    }
    sender_.emplace(Address{"10.0.0.1", 0}, counters_);
    receiver_.emplace(Address{"10.0.0.1", 0}, receiver_counters_);
  }

  void TearDown() override {
    EXPECT_TRUE(!is_isolated_ || ::setns(original_namespace_.get(), CLONE_NEWNET) == 0);
  }

  Descriptor original_namespace_{::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                 "open the network namespace"};
  bool is_isolated_ = false;
  EndpointCounters counters_;
  EndpointCounters receiver_counters_;
  std::optional<UdpSocket> sender_;
  std::optional<UdpSocket> receiver_;
};

TEST_F(IsolatedSocketTest, DatagramsForDeadHostsDoNotBlockALiveOne) {
  // Each dead host's queue holds about 200 KB, so this fills the largest send buffer three times.
  for (int host = 2; host < 200; ++host) {
    const SocketAddress dead_host =
        resolve_address({"10.0.0." + std::to_string(host), 9}, AF_INET, Lookup::kNumericOnly)
            .addresses.at(0);
    for (int count = 0; count < 160; ++count) {
      queue_datagram(*sender_, dead_host, 1200);
    }
    queue_datagram(*sender_, receiver_->get_address(), 100);
    sender_->send_batch();
    ASSERT_THAT(receive_sizes(*receiver_, Origin::kClient, 1), ElementsAre(100)) << host;
  }
  EXPECT_GE(counters_.send_buffer_overflows, 2);
  EXPECT_EQ(counters_.send_errors, 0);
  // The replacement has the same address, and takes none of the port's datagrams.
  for (int count = 0; count < 20; ++count) {
    UdpSocket(Address{"10.0.0.1", 0}, receiver_counters_)
        .send_datagram(sender_->get_address(), {.origin = Origin::kNode}, {});
  }
  EXPECT_THAT(receive_sizes(*sender_, Origin::kClient, 20), testing::SizeIs(20));
}

TEST_F(IsolatedSocketTest, AnOversizedDatagramIsNotFragmentedAndCostsNoOther) {
  // The first two form one run, which the kernel refuses as a whole.
  for (const std::size_t byte_count : {1400, 100, 1200, 1200}) {
    queue_datagram(*sender_, receiver_->get_address(), byte_count);
  }
  sender_->send_batch();
  EXPECT_THAT(receive_sizes(*receiver_, Origin::kClient, 3), ElementsAre(100, 1200, 1200));
  EXPECT_EQ(counters_.send_errors, 1);
}

}  // namespace
}  // namespace firmdb::net
