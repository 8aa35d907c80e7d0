#include <gmock/gmock.h>

#include "sim/runtime/disk.h"
#include "sim/runtime/endpoint.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;

/// A node that records its events. Each message is 1,000 units of work.
struct RecordingNode final : Actor {
  RecordingNode(World& world, SiteId site)
      : process(world.scheduler, world.random),
        endpoint(world, process, {site, NodeId{site}}, "node") {
    start();
  }

  void start() {
    process.start(*this, [this] { return 1'000 * arrival_times.size(); });
  }
  void on_connect(PeerId, std::string_view, Instant) override { events.emplace_back("connect"); }
  void on_disconnect(PeerId, Instant) override { events.emplace_back("disconnect"); }
  void on_message(PeerId, ByteView message, Instant now) override {
    events.emplace_back(message);
    arrival_times.push_back(now.wall);
  }
  MonotonicTime poll(Instant) override { return MonotonicTime::max(); }

  Process process;
  Endpoint endpoint;
  std::vector<std::string> events;
  std::vector<WallTime> arrival_times;
};

struct RuntimeTest : testing::Test {
  RuntimeTest() {
    send_message("handshake");
    world.scheduler.run_for(100ms);
    receiver.events.clear();
  }

  void send_message(ByteView message, Duration lifetime = 1s) {
    sender.endpoint.send_message(receiver_id, message, {.lifetime = lifetime});
  }

  Links::FaultId isolate_sender(Direction direction) {
    return world.links.add_fault(
        make_partition([](const Host& host) { return host.location == 0; }, direction));
  }

  World world{1, {.base_round_trip = 10ms, .step_round_trip = {}}, false};
  RecordingNode sender{world, 0};
  RecordingNode receiver{world, 1};
  PeerId receiver_id = to_peer_id({1, 0});
};

TEST_F(RuntimeTest, MessageTakesHalfARoundTripAndWaitsForABusyReceiver) {
  const WallTime start_time = world.scheduler.get_time();
  send_message("first");
  world.scheduler.run_for(100us);
  send_message("second");
  world.scheduler.run_for(20ms);
  EXPECT_EQ(receiver.arrival_times.at(1), start_time + 5ms);
  EXPECT_GE(receiver.arrival_times.at(2), start_time + 6ms);
}

TEST_F(RuntimeTest, LostMessageIsRetransmittedUntilItExpires) {
  const Links::FaultId partition = isolate_sender(Direction::kOutgoing);
  send_message("once", {});
  send_message("short", 30ms);
  send_message("long", 200ms);
  world.scheduler.run_for(50ms);
  EXPECT_EQ(sender.endpoint.get_backlog_bytes(receiver_id), ByteView("long").size());
  world.links.remove_fault(partition);
  world.scheduler.run_for(20ms);
  EXPECT_THAT(receiver.events, ElementsAre("long"));
  EXPECT_EQ(sender.endpoint.get_backlog_bytes(receiver_id), 0);
}

TEST_F(RuntimeTest, OneWayPartitionPassesTheOtherDirection) {
  isolate_sender(Direction::kIncoming);
  send_message("outgoing");
  world.scheduler.run_for(10ms);
  EXPECT_THAT(receiver.events, ElementsAre("outgoing"));
}

TEST_F(RuntimeTest, PausedProcessReceivesItsMessagesOnResume) {
  receiver.process.pause();
  send_message("queued");
  world.scheduler.run_for(100ms);
  EXPECT_THAT(receiver.events, ElementsAre());
  receiver.process.resume();
  world.scheduler.run_for(1ms);
  EXPECT_THAT(receiver.events, ElementsAre("queued"));
}

TEST_F(RuntimeTest, RestartEndsTheSession) {
  receiver.process.stop();
  receiver.endpoint.discard_sessions();
  receiver.start();
  send_message("old session");
  world.scheduler.run_for(20ms);
  send_message("new session");
  world.scheduler.run_for(40ms);
  EXPECT_THAT(sender.events, ElementsAre("connect", "disconnect", "connect"));
  EXPECT_THAT(receiver.events, ElementsAre("connect", "new session"));
}

TEST_F(RuntimeTest, PowerLossKeepsSyncedWritesAndAnyPrefixOfTheRest) {
  using replication::LogIndex;
  constexpr replication::Term kTerm{1};
  std::set<std::size_t> entry_counts;
  for (int trial = 0; trial < 100; ++trial) {
    Disk disk(sender.process, world.random, 1ms);
    disk.append_entry({kTerm, LogIndex{1}}, "synced");
    disk.flush_writes();
    disk.append_entry({kTerm, LogIndex{2}}, "unsynced");
    disk.append_entry({kTerm, LogIndex{3}}, "unsynced");
    EXPECT_EQ(disk.poll_progress().durable_sequence, 0);
    world.scheduler.run_for(2ms);
    EXPECT_EQ(disk.poll_progress().durable_sequence, 1);
    disk.crash(true);
    entry_counts.insert(disk.take_recovered_log().entry_terms.size());
  }
  EXPECT_THAT(entry_counts, ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace firmdb::sim
