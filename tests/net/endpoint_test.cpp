#include <sys/eventfd.h>
#include <sys/resource.h>

#include <fstream>

#include "net/descriptor.h"
#include "tests/net/endpoint_fixture.h"

namespace firmdb::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(EndpointTest, ClientAndNodeExchangeMessagesAndIdentities) {
  TestProcess& node = start_node(kFirstNode);
  TestProcess& client = start_process(make_client_options(node));
  expect_delivery(client, node, "request");
  EXPECT_THAT(node.identities, ElementsAre("feed"));
  EXPECT_THAT(client.identities, ElementsAre("node-0.0"));
  ASSERT_THAT(node.connected_peers, ElementsAre(PeerId{kFirstClientPeer}));

  node.endpoint.send_message(PeerId{kFirstClientPeer}, "response", {.lifetime = 60s});
  ASSERT_TRUE(run_until([&] { return !client.messages.empty(); }));
  EXPECT_THAT(client.messages, ElementsAre("response"));
  EXPECT_TRUE(client.endpoint.get_round_trip(to_peer_id(kFirstNode)));

  stop_process(client);
  ASSERT_TRUE(run_until([&] { return !node.disconnected_peers.empty(); }));
  EXPECT_EQ(node.endpoint.get_counters().client_count, 0);
}

TEST_F(EndpointTest, StalledLoopSendsHeartbeatsBeforeItReadsItsBacklog) {
  struct HeartbeatActor : RecordingActor {
    void send_heartbeats(Instant /*now*/) override { message_counts.push_back(messages.size()); }
    std::vector<std::size_t> message_counts;
  } actor;
  TestProcess& node = start_node(kFirstNode);
  TestProcess& client = start_process(make_client_options(node));
  expect_delivery(client, node, "before");
  node.is_paused = true;
  client.endpoint.send_message(to_peer_id(kFirstNode), "during", kReliable);
  run_for(20ms);
  node.endpoint.run_iteration(actor);
  ASSERT_FALSE(actor.message_counts.empty());
  EXPECT_EQ(actor.message_counts.front(), 0);
  EXPECT_THAT(actor.messages, ElementsAre("during"));
}

TEST_F(EndpointTest, DeliversTheLargestMessageWithEachDatagramSize) {
  Bytes message(kMaxMessageBytes, '\0');
  std::ranges::generate(message,
                        [index = 0]() mutable { return static_cast<char>(index++ % 251); });
  for (const std::size_t datagram_bytes : {0, 512, 1400, 16384}) {
    transport_.max_datagram_bytes = datagram_bytes;
    TestProcess& node = start_node(kFirstNode);
    TestProcess& client = start_process(make_client_options(node));
    expect_delivery(client, node, "");
    expect_delivery(client, node, message);
    const EndpointCounters& counters = client.endpoint.get_counters();
    EXPECT_LE(counters.bytes_sent / counters.datagrams_sent,
              datagram_bytes > 0 ? datagram_bytes : 16384);
    processes_.clear();
  }
}

TEST_F(EndpointTest, AllNodesOpenSessionsSimultaneously) {
  constexpr SiteId kNodeCount = 8;
  for (SiteId site = 0; site < kNodeCount; ++site) {
    start_node({site, 0});
  }
  publish_directory();
  for (TestProcess& process : processes_) {
    for (const DirectoryEntry& entry : process.options.directory) {
      process.endpoint.send_message(to_peer_id(entry.node),
                                    std::to_string(process.options.location), kReliable);
    }
  }
  for (const TestProcess& process : processes_) {
    ASSERT_TRUE(run_until([&] {
      return std::set(process.messages.begin(), process.messages.end()).size() == kNodeCount - 1;
    }));
    EXPECT_EQ(process.endpoint.get_counters().session_count, kNodeCount - 1);
  }
}

TEST_F(EndpointTest, ReconnectsToANodeThatRestartedWithoutClosing) {
  emulation_ = LinkEmulation::create_in_memory({.rtt_ms = {{0, 1}, {1, 0}}});
  TestProcess& first = start_node(kFirstNode);
  TestProcess& second = start_node(kSecondNode);
  publish_directory();
  expect_delivery(first, second, "before");

  // The partition drops the close alert, as a crash would.
  emulation_->set_partitioned(1, 0, true);
  const EndpointOptions options = second.options;
  stop_process(second);
  run_for(20ms);
  emulation_->set_partitioned(1, 0, false);
  EXPECT_THAT(first.disconnected_peers, IsEmpty());

  expect_delivery(first, start_process(options), "after");
  EXPECT_THAT(first.disconnected_peers, ElementsAre(to_peer_id(kSecondNode)));
  EXPECT_EQ(first.connected_peers.size(), 2);
}

TEST_F(EndpointTest, SessionSurvivesAPause) {
  TestProcess& node = start_node(kFirstNode);
  TestProcess& client = start_process(make_client_options(node));
  expect_delivery(client, node, "before");
  node.is_paused = true;
  client.endpoint.send_message(to_peer_id(kFirstNode), "during", kReliable);
  run_for(1200ms);
  node.is_paused = false;
  expect_delivery(client, node, "after");
  EXPECT_THAT(node.messages, ElementsAre("before", "during", "after"));
  EXPECT_THAT(client.disconnected_peers, IsEmpty());
}

TEST_F(EndpointTest, BacklogOfSlowMessagesDoesNotPostponeThePoll) {
  struct SlowActor : RecordingActor {
    void on_message(PeerId peer, ByteView message, Instant now) override {
      std::this_thread::sleep_for(100us);
      RecordingActor::on_message(peer, message, now);
    }
  };
  constexpr std::size_t kMessageCount = 128;
  TestProcess& node = start_node(kFirstNode);
  TestProcess& client = start_process(make_client_options(node));
  expect_delivery(client, node, "before");
  for (std::size_t count = 0; count < kMessageCount; ++count) {
    client.endpoint.send_message(to_peer_id(kFirstNode), "backlog", kReliable);
    client.endpoint.run_iteration(client);
  }
  SlowActor actor;
  node.endpoint.run_iteration(actor);
  EXPECT_LE(actor.messages.size(), kMessageCount / 2);
  node.messages = actor.messages;
  EXPECT_TRUE(run_until([&] { return node.messages.size() == kMessageCount; }));
}

TEST_F(EndpointTest, HandshakeAndMessagesSurviveEmulatedLoss) {
  emulation_ = LinkEmulation::create_in_memory({.rtt_ms = {{0, 10}, {10, 0}}, .loss_ratio = 0.3});
  TestProcess& first = start_node(kFirstNode);
  TestProcess& second = start_node(kSecondNode);
  publish_directory();
  for (int index = 0; index < 40; ++index) {
    expect_delivery(first, second, std::to_string(index));
  }
  EXPECT_GT(second.endpoint.get_counters().datagrams_dropped_by_emulation, 0);
  EXPECT_GE(first.endpoint.get_round_trip(to_peer_id(kSecondNode)), 9ms);
}

TEST_F(EndpointTest, IdleNodeSessionExpiresAndClientSessionIsKeptAlive) {
  transport_.idle_timeout = 2s;
  TestProcess& first = start_node(kFirstNode);
  TestProcess& second = start_node(kSecondNode);
  publish_directory();
  expect_delivery(start_process(make_client_options(first)), first, "from the client");
  expect_delivery(second, first, "from the node");
  ASSERT_TRUE(run_until([&] { return !first.disconnected_peers.empty(); }));
  EXPECT_THAT(first.disconnected_peers, ElementsAre(to_peer_id(kSecondNode)));
  expect_delivery(second, first, "on a new session");
}

TEST_F(EndpointTest, ResolvesHostNames) {
  TestProcess& node = start_node(kFirstNode);
  EndpointOptions options = make_client_options(node);
  options.directory[0].address.host = "localhost";
  expect_delivery(start_process(options), node, "request");
}

TEST_F(EndpointTest, SupportsIpv6) {
  EndpointOptions options = make_node_options(kFirstNode);
  options.listen_address.host = "::1";
  try {
    start_process(options);
  } catch (const std::system_error& error) {
    GTEST_SKIP() << error.what();
  }
  TestProcess& node = processes_.front();
  expect_delivery(start_process(make_client_options(node)), node, "request");
}

TEST_F(EndpointTest, RunServesWatchedDescriptorsAndBackgroundWork) {
  TestProcess& node = start_node(kFirstNode);
  Endpoint& endpoint = node.endpoint;
  const Descriptor event(::eventfd(0, EFD_CLOEXEC), "create an eventfd");
  std::thread::id work_thread;
  std::thread::id completion_thread;
  endpoint.watch_descriptor(event.get(), [&] {
    endpoint.unwatch_descriptor(event.get());
    endpoint.submit_work([&] { work_thread = std::this_thread::get_id(); },
                         [&] {
                           completion_thread = std::this_thread::get_id();
                           endpoint.stop();
                         });
  });
  const std::jthread poster([&] { endpoint.post([&] { ::eventfd_write(event.get(), 1); }); });
  endpoint.run(node);
  EXPECT_EQ(completion_thread, std::this_thread::get_id());
  EXPECT_NE(work_thread, std::this_thread::get_id());
  EXPECT_NE(work_thread, std::thread::id());
}

TEST_F(EndpointTest, OnlyLowPriorityWorkHasAHigherNiceValue) {
  TestProcess& node = start_node(kFirstNode);
  Endpoint& endpoint = node.endpoint;
  const int initial_nice = ::getpriority(PRIO_PROCESS, 0);
  std::vector<int> nice_values;
  const auto record_nice = [&] { nice_values.push_back(::getpriority(PRIO_PROCESS, 0)); };
  endpoint.submit_low_priority_work(
      record_nice, [&] { endpoint.submit_work(record_nice, [&] { endpoint.stop(); }); });
  endpoint.run(node);
  EXPECT_THAT(nice_values, ElementsAre(std::min(initial_nice + 10, 19), initial_nice));
}

TEST_F(EndpointTest, HandshakesHaveAHigherNiceValue) {
  TestProcess& node = start_node(kFirstNode);
  expect_delivery(start_process(make_client_options(node)), node, "request");
  std::vector<int> nice_values;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    if (std::string name; std::ifstream(task.path() / "comm") >> name && name == "firmdb-dtls") {
      nice_values.push_back(::getpriority(PRIO_PROCESS, std::stoi(task.path().filename())));
    }
  }
  const int expected = std::min(::getpriority(PRIO_PROCESS, 0) + 5, 19);
  EXPECT_THAT(nice_values, ElementsAre(expected, expected));
}

TEST_F(EndpointTest, AddsTheEmulatedClockOffset) {
  emulation_ = LinkEmulation::create_in_memory({.rtt_ms = {{0}}});
  const TestProcess& node = start_node(kFirstNode);
  emulation_->set_clock_offset(kFirstNode, -8h);
  const WallTime before = read_wall_clock();
  const WallTime emulated = node.endpoint.read_clocks().wall;
  EXPECT_GE(emulated, before - 8h);
  EXPECT_LE(emulated, read_wall_clock() - 8h);
}

TEST_F(EndpointTest, ReadsTheAcknowledgementsBeforeItRetransmitsAfterAStall) {
  TestProcess& sender = start_node(kFirstNode);
  TestProcess& receiver = start_node(kSecondNode);
  publish_directory();
  expect_delivery(sender, receiver, "first");
  ASSERT_TRUE(
      run_until([&] { return sender.endpoint.get_backlog_bytes(to_peer_id(kSecondNode)) == 0; }));
  sender.endpoint.send_message(to_peer_id(kSecondNode), "second", kReliable);
  sender.endpoint.run_iteration(sender);
  sender.is_paused = true;
  const std::uint64_t retransmission_count = sender.endpoint.get_counters().retransmissions;
  ASSERT_TRUE(run_until([&] { return receiver.messages.size() == 2; }));
  // The receiver's next iteration is after the ack's delay, and the sender's after its timeout.
  std::this_thread::sleep_for(10ms);
  receiver.endpoint.run_iteration(receiver);
  std::this_thread::sleep_for(100ms);
  sender.endpoint.run_iteration(sender);
  EXPECT_EQ(sender.endpoint.get_counters().retransmissions, retransmission_count);
}

}  // namespace
}  // namespace firmdb::net
