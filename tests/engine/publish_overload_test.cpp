// A flood of readings delays only itself.
#include "shard/publish_queue.h"
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

using shard::PublishQueue;
using shard::QueuedPublish;

class PublishQueueTest : public testing::Test {
 public:
  void push_requests(program::TableId table, Criticality rank, std::uint64_t peer, int count,
                     std::size_t byte_count = 1000) {
    for (; count > 0; --count) {
      queue.push_request(
          {PeerId{peer}, table, {.request_id = ++last_id, .rows = Bytes(byte_count, 'x')}}, rank);
    }
  }

  /// The bytes of the next `count` requests, by peer.
  std::map<std::uint64_t, double> count_served_bytes(int count) {
    std::map<std::uint64_t, double> byte_counts;
    for (; count > 0; --count) {
      const QueuedPublish publish =
          queue.pop_request([](program::TableId) { return true; }).value();
      byte_counts[static_cast<std::uint64_t>(publish.peer)] += publish.get_byte_count();
    }
    return byte_counts;
  }

  PublishQueue queue;
  protocol::RequestId last_id = 0;
};

TEST_F(PublishQueueTest, LowerRanksGetOnlyTheirUnrankedShare) {
  push_requests(100, 1, 1, 1000);
  push_requests(101, 15, 2, 1000);
  auto byte_counts = count_served_bytes(800);
  EXPECT_NEAR(byte_counts[1] / (byte_counts[1] + byte_counts[2]), 1.0 / 16, 0.01);
}

TEST_F(PublishQueueTest, TablesOfOneRankAndTheirClientsShareBytesEqually) {
  push_requests(100, 8, 1, 1000, 5000);
  count_served_bytes(300);
  push_requests(101, 8, 2, 1000, 500);
  push_requests(101, 8, 3, 500, 3000);
  auto byte_counts = count_served_bytes(800);
  EXPECT_NEAR(byte_counts[1] / (byte_counts[2] + byte_counts[3]), 1, 0.05);
  EXPECT_NEAR(byte_counts[2] / byte_counts[3], 1, 0.05);
}

TEST_F(PublishQueueTest, CopyOfAWaitingRequestIsIgnored) {
  push_requests(100, 8, 1, 1);
  --last_id;
  push_requests(100, 8, 1, 1);
  count_served_bytes(1);
  EXPECT_TRUE(queue.empty());
}

TEST_F(PublishQueueTest, FloodDisplacesOnlyItself) {
  push_requests(100, 0, 1, 10);
  push_requests(101, 15, 2, 10);
  push_requests(101, 15, 3, 20, PublishQueue::kMaxBytes / 10);
  int excess_count = 0;
  for (; const std::optional<QueuedPublish> excess = queue.pop_excess(); ++excess_count) {
    EXPECT_EQ(excess->peer, PeerId{3});
  }
  EXPECT_EQ(excess_count, 11);
}

/// A sole replica does not hand over when its CPU is slow.
class PublishFloodTest : public SensorTest {
 public:
  PublishFloodTest() : SensorTest([](ClusterOptions& options) { options.replica_count = 1; }) {}
};

TEST_F(PublishFloodTest, TripsOfAnotherTableStayOnTime) {
  define(R"(CREATE RULE trip AS ON UPDATE TO far_flow DO ALSO SELECT
            trigger_transaction(shed(0, 0, 1), criticality => 15, deadline => '40ms', repeat => '1us');)");
  define_rule("minor", "WHERE NEW.mw > 1000", "shed(0, 1, 1), criticality => 1");
  faults.slow_cpus(cluster.list_replicas(0), 30us, 10s);
  ClientProcess& feed = connect_client(0, "admin");
  constexpr int kStepCount = 60;
  std::vector<Future<PublishResult>> floods;
  for (int step = 0, line = 0; step < kStepCount; ++step) {
    // The first burst arrives before the feed can back off, so the leader refuses a part of it.
    for (int count = 0; count < (step == 0 ? 300 : 10); ++count) {
      std::vector<Row> rows(500);
      std::ranges::generate(rows, [&] { return Row{0, line++, 1.0, cluster.get_time()}; });
      floods.push_back(feed.start_request<PublishResult>(&client::ClientCore::publish_readings,
                                                         "flow", std::move(rows)));
    }
    clients[0]->start_request<PublishResult>(&client::ClientCore::publish_readings, "far_flow",
                                             std::vector<Row>{{0, 1.0, cluster.get_time()}});
    run_for(10ms);
  }
  run_for(1s);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - kStepCount);
  EXPECT_GT(get_counter("publishes_refused"), 0);
  EXPECT_TRUE(std::ranges::any_of(floods, [](const Future<PublishResult>& flood) {
    return flood->value && flood->value->error && flood->value->error->reason == Reason::kOverload;
  }));
}

class LastingFlood : public SensorTest {
 public:
  /// Returns the readings of the flood's last second that were stored within half of kValidity.
  std::uint64_t run_flood(int publishes_per_step) {
    faults.slow_cpus(cluster.list_replicas(0), 30us, 10s);
    std::vector<std::pair<WallTime, Future<PublishResult>>> publishes;
    for (int step = 0, line = 0; step < 160; ++step) {
      if (step == 60) {
        publishes.clear();
        first_refusal_count_ = get_counter("publishes_refused");
      }
      for (int count = 0; count < publishes_per_step; ++count) {
        std::vector<Row> rows(200);
        std::ranges::generate(rows, [&] { return Row{0, line++, 1.0, cluster.get_time()}; });
        publishes.emplace_back(cluster.get_time(),
                               clients[0]->start_request<PublishResult>(
                                   &client::ClientCore::publish_readings, "flow", std::move(rows)));
      }
      run_for(10ms);
    }
    run_for(500ms);
    std::uint64_t fresh_count = 0;
    for (const auto& [published_at, result] : publishes) {
      if (result->completed_at < published_at + (kValidity / 2)) {
        fresh_count += result->value->accepted_count;
      }
    }
    return fresh_count;
  }

  [[nodiscard]] std::uint64_t count_refusals() const {
    return get_counter("publishes_refused") - first_refusal_count_;
  }

 private:
  void TestBody() override {}

  std::uint64_t first_refusal_count_ = 0;
};

// The site stores about 8 of these publishes in a step.
TEST(LastingFloodTest, ReadingsStayFreshAndTheClientRefusesTheExcess) {
  const std::uint64_t fitting_count = LastingFlood().run_flood(6);
  EXPECT_EQ(fitting_count, 6 * 200 * 100);
  LastingFlood flood;
  EXPECT_GT(flood.run_flood(25), fitting_count);
  EXPECT_LT(flood.count_refusals(), (25 - 8) * 100 / 4);
}

using RepeatedSensorFloodTest = SensorTest;

// Each sensor has several samples in flight, so a refused one is the predecessor of others.
TEST_F(RepeatedSensorFloodTest, FewSamplesAreReturnedAsEarly) {
  constexpr int kSensorCount = 2000;
  faults.slow_cpus(cluster.list_replicas(0), 30us, 10s);
  std::uint64_t first_accepted_count = 0;
  std::uint64_t first_early_count = 0;
  for (int step = 0, line = 0; step < 1600; ++step) {
    if (step == 600) {
      first_accepted_count = get_counter("readings_accepted");
      first_early_count = get_counter("readings_early");
    }
    if (step % 50 == 0) {
      submit_sql(0, "CALL shed(0, 0, 1)", {.criticality = 15});
    }
    for (int count = 0; count < 8; ++count) {
      std::vector<Row> rows(100);
      std::ranges::generate(rows,
                            [&] { return Row{0, line++ % kSensorCount, 1.0, cluster.get_time()}; });
      clients[0]->start_request<PublishResult>(&client::ClientCore::publish_readings, "flow",
                                               std::move(rows));
    }
    run_for(1ms);
  }
  const std::uint64_t accepted_count = get_counter("readings_accepted") - first_accepted_count;
  EXPECT_GT(accepted_count, 200'000);
  EXPECT_LT(accepted_count, 400'000);
  EXPECT_LT(get_counter("readings_early") - first_early_count, accepted_count / 10);
}

}  // namespace
}  // namespace firmdb::sim
